package rpc

// JoinRealm puts a process's server and pool in a realm. It must be called before either is used.
//
// A realm keeps apart clusters that nothing else tells apart. A cluster that runs from a copy of another's folder has the same id
// and secret. A member with an empty folder has neither yet, and would join whichever cluster holds the port that it calls.
//
// A pool names its realm in its hello, and a server of another realm hangs up. A side with no realm talks to one that has a realm
// only if both have proved the same secret. Realms guard against accidents, not attackers.
func JoinRealm(realm string, s *Server, p *Pool) {
	if realm != "" {
		s.realm.Store(&realm)
		p.realm = realm
	}
}

// admits reports whether the server talks to a caller of a realm.
func (s *Server) admits(theirs string) bool {
	own := ""
	if realm := s.realm.Load(); realm != nil {
		own = *realm
	}
	return own == theirs || (s.security != nil && (own == "" || theirs == ""))
}
