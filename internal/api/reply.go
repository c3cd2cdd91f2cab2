package api

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"

	"harborline.example/tidemark/internal/api/promjson"
)

const (
	// spillBytes is the size from which a reply is streamed and, if the client
	// accepts it, compressed. Deflating and inflating take ten times as long as
	// encoding, and win that back only on links slower than a gigabit, so panels
	// of ordinary size go as they are.
	spillBytes = 4 << 20
	// gzipLevel is both faster and smaller than level 1 on query results.
	gzipLevel = 2
)

// reply is the body of a successful read. Its methods ignore the errors of the
// connection, since nobody is left to tell.
type reply struct {
	promjson.Encoder
	server *Server
	w      http.ResponseWriter
	r      *http.Request
	out    io.Writer // nil until the first spill
	zipper *gzip.Writer
}

// succeed starts a reply, up to the value of its data member. The caller must
// call end.
func (s *Server) succeed(w http.ResponseWriter, r *http.Request) *reply {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Vary", "Accept-Encoding")
	p := s.replies.Get().(*reply)
	p.server, p.w, p.r = s, w, r
	p.Buf, p.SpillAt, p.Spill = p.Buf[:0], spillBytes, p.spill
	p.Raw(`{"status":"success","data":`)
	return p
}

func (p *reply) spill(chunk []byte) {
	if p.out == nil {
		if p.out = p.w; acceptsGzip(p.r.Header.Get("Accept-Encoding")) {
			p.w.Header().Set("Content-Encoding", "gzip")
			if p.zipper, _ = p.server.zippers.Get().(*gzip.Writer); p.zipper == nil {
				p.zipper, _ = gzip.NewWriterLevel(nil, gzipLevel) // the level is valid
			}
			p.zipper.Reset(p.w)
			p.out = p.zipper
		}
	}
	_, _ = p.out.Write(chunk)
}

// notes adds a member such as warnings, unless it would be empty.
func (p *reply) notes(name string, list []string) {
	if len(list) > 0 {
		p.Raw(`,"` + name + `":`)
		p.Strings(list)
	}
}

func (p *reply) end() {
	p.Raw("}")
	if p.out == nil && len(p.Buf) < spillBytes {
		p.w.Header().Set("Content-Length", strconv.Itoa(len(p.Buf)))
		p.out = p.w
	}
	p.spill(p.Buf)
	if p.zipper != nil {
		_ = p.zipper.Close()
		p.server.zippers.Put(p.zipper)
	}
	s := p.server
	*p = reply{Encoder: p.Encoder}
	s.replies.Put(p)
}

// SendData answers with data in Prometheus' envelope. It is for mounted handlers.
func (s *Server) SendData(w http.ResponseWriter, r *http.Request, data any) {
	if err := s.sendData(w, r, data); err != nil {
		SendError(w, err)
	}
}

func (s *Server) sendData(w http.ResponseWriter, r *http.Request, data any) error {
	body, err := json.Marshal(data)
	if err != nil {
		return err
	}
	p := s.succeed(w, r)
	p.Buf = append(p.Buf, body...)
	p.end()
	return nil
}

func acceptsGzip(header string) bool {
	for offer := range strings.SplitSeq(header, ",") {
		if coding, weight, _ := strings.Cut(offer, ";"); strings.EqualFold(strings.TrimSpace(coding), "gzip") {
			q, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(weight), "q="), 64)
			return err != nil || q > 0
		}
	}
	return false
}
