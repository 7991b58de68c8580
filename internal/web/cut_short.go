package web

// HTTP/1.0 has no chunks, so an answer of unknown length ends where its connection does, and nginx speaks it by default.
// Such a connection is therefore reset, and not closed, unless all of its answer was written. The kernel does that even
// if this process is killed. The proxy then breaks off its own answer, so that any client behind it sees the break.

import (
	"net/http"

	"accord.example/boreal/internal/platform/socket"
)

func resetIfCutShort(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoAtLeast(1, 1) {
			next.ServeHTTP(w, r)
			return
		}
		v := r.Context().Value(visitKey{}).(*visit)
		v.unfinished.Store(true)
		v.resets.Store(true)
		socket.ResetOnClose(v.socket, true)
		next.ServeHTTP(w, r)
		v.unfinished.Store(false) // not after a panic
	})
}

func (v *visit) Write(p []byte) (int, error) {
	n, err := v.Conn.Write(p)
	if err != nil {
		v.lostBytes.Store(true)
	}
	return n, err
}

func (v *visit) Close() error {
	if v.resets.Load() {
		if v.unfinished.Load() || v.lostBytes.Load() {
			return v.socket.Close() // TLS would say that all has been sent
		}
		socket.ResetOnClose(v.socket, false)
	}
	return v.Conn.Close()
}

// streamAs begins an answer of any length. The second header asks nginx to pass it on as it comes, and to keep none on its disk.
func streamAs(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Accel-Buffering", "no")
	w.Header().Set("Cache-Control", "no-store")
}
