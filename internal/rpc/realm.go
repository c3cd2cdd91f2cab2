package rpc

// A realm keeps apart clusters that nothing else tells apart: one that runs from a copy of another's folder has the same
// id and secret, and remembers the other's addresses. A pool names its realm first on each connection, and a server
// of another realm hangs up. A side with no realm talks to all. It guards against accidents, not attackers.
const realmMethod = "rpc.realm"

// JoinRealm puts a process's server and pool in a realm. It must be called before either is used.
func JoinRealm(realm string, s *Server, p *Pool) {
	if realm != "" {
		s.realm.Store(&realm)
		p.realm = realm
	}
}

func (s *Server) isForeign(f frame) bool {
	if f.method != realmMethod {
		return false
	}
	own := s.realm.Load()
	return own != nil && *own != string(f.payload)
}
