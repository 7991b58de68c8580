package wire

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/world/charter"
)

// A Server holds each caller to the access that its relation allows. A call that is not allowed, or is
// one too many, is refused before any of its messages is read, and a message that is too large is
// refused by the length in its header.
//
// gRPC has one limit on a message, and one window, for a whole server. A limit that suits
// siblings would let a partner park 16 MB in each of its calls. So each relation has a gRPC server of its
// own, and a connection is handed to one of them once the handshake has shown whose it is.
type Server struct {
	self          Identity
	accessOf      func(relation) access
	authenticator *authenticator
	servers       [relations]*relationServer
	calls         counter[callKey]

	stopped context.Context
	stop    context.CancelFunc
	serving sync.RWMutex // shared by each Serve, so that Stop can wait for its listener to close
}

type callKey struct {
	caller Identity
	method string
}

// A relationServer is the gRPC server for one relation, and the listener from which that takes its connections.
type relationServer struct {
	relation relation
	server   *grpc.Server
	conns    chan net.Conn
	stopped  context.Context
	open     sync.Once // most processes have callers of only one relation
}

// NewServer returns a server for the members of the charter. Handlers learn who is calling from Caller.
func (e *Endpoint) NewServer(options ...grpc.ServerOption) *Server {
	return e.newServer(func(t relation) access { return accessOf(e.Charter(), t) }, options...)
}

func (e *Endpoint) newServer(accessOf func(relation) access, options ...grpc.ServerOption) *Server {
	s := &Server{self: e.Self(), accessOf: accessOf, authenticator: newAuthenticator(e)}
	s.stopped, s.stop = context.WithCancel(context.Background())
	for t := range relations {
		d := &relationServer{relation: t, conns: make(chan net.Conn), stopped: s.stopped}
		access := accessOf(t)
		streams := 1 + 3*logStreams*charter.MaxNations // for a probe, and the logs of nations to come
		for _, atOnce := range access.calls {
			streams += atOnce
		}
		d.server = grpc.NewServer(append([]grpc.ServerOption{
			grpc.Creds(preAuthenticated{s.authenticator.tls}),
			grpc.ForceServerCodecV2(codec{}),
			grpc.ConnectionTimeout(handshakeTimeout),
			grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingAfter, Timeout: deadAfter}),
			grpc.ReadBufferSize(0), // TLS has one
			grpc.MaxRecvMsgSize(access.requestBytes),
			grpc.MaxHeaderListSize(maxHeaderBytes),
			grpc.MaxConcurrentStreams(uint32(streams)),
			grpc.StaticStreamWindowSize(int32(min(2*access.requestBytes, streamWindowBytes))),
			grpc.StaticConnWindowSize(connectionWindowBytes),
		}, options...)...)
		s.servers[t] = d
	}
	return s
}

// RegisterService is for the generated functions that register a service.
func (s *Server) RegisterService(service *grpc.ServiceDesc, handlers any) {
	for _, d := range s.servers {
		// An interceptor would be too late: a unary call's message is decoded before that runs.
		guarded := *service
		guarded.Methods, guarded.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
		for i, method := range service.Methods {
			guarded.Methods[i].Handler = func(handlers any, ctx context.Context, read func(any) error, interceptor grpc.UnaryServerInterceptor) (answer any, err error) {
				err = s.guard(ctx, d, func() error {
					answer, err = method.Handler(handlers, ctx, read, interceptor)
					return err
				})
				return answer, err
			}
		}
		for i, method := range service.Streams {
			guarded.Streams[i].Handler = func(handlers any, stream grpc.ServerStream) error {
				return s.guard(stream.Context(), d, func() error { return method.Handler(handlers, stream) })
			}
		}
		d.server.RegisterService(&guarded, handlers)
	}
}

func (s *Server) guard(ctx context.Context, d *relationServer, serve func() error) error {
	var c callKey
	c.caller, _ = Caller(ctx)
	c.method, _ = grpc.Method(ctx)
	switch atOnce := s.accessOf(d.relation).calls[c.method]; {
	case atOnce == 0:
		return status.Errorf(codes.PermissionDenied, "%v may not call %s at %v", c.caller, c.method, s.self)
	case !s.calls.acquire(c, atOnce):
		return status.Errorf(codes.ResourceExhausted, "%v has too many calls of %s open", c.caller, c.method)
	}
	defer s.calls.release(c)
	return serve()
}

// Serve takes connections until Stop, after which it returns nil. It closes the listener.
func (s *Server) Serve(listener net.Listener) error {
	s.serving.RLock()
	defer s.serving.RUnlock()
	defer listener.Close()
	defer context.AfterFunc(s.stopped, func() { listener.Close() })()
	for {
		raw, err := listener.Accept()
		passing, _ := err.(interface{ Temporary() bool }) // such as a lack of file descriptors
		switch {
		case err == nil:
			go s.handleConn(raw)
		case s.stopped.Err() != nil:
			return nil
		case passing != nil && passing.Temporary():
			time.Sleep(100 * time.Millisecond)
		default:
			return err
		}
	}
}

func (s *Server) handleConn(raw net.Conn) {
	defer context.AfterFunc(s.stopped, func() { raw.Close() })()
	conn, err := s.authenticator.authenticate(raw)
	if err != nil {
		raw.Close()
		return
	}
	d := s.servers[relationOf(conn.info.caller, s.self)]
	d.open.Do(func() { go d.server.Serve(d) })
	select {
	case d.conns <- conn:
	case <-s.stopped.Done():
		conn.Close()
	}
}

// Stop closes the listener and every connection.
func (s *Server) Stop() {
	s.stop()
	s.serving.Lock()
	defer s.serving.Unlock()
	var stopping sync.WaitGroup
	for _, d := range s.servers {
		stopping.Go(d.server.Stop)
	}
	stopping.Wait()
}

func (d *relationServer) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.stopped.Done():
		return nil, net.ErrClosed
	}
}

func (d *relationServer) Close() error   { return nil }
func (d *relationServer) Addr() net.Addr { return new(net.TCPAddr) }

// counter counts how many of something each party holds.
type counter[Party comparable] struct {
	mu   sync.Mutex
	held map[Party]int // guarded by mu
}

// acquire gives a party one more, unless it has its limit.
func (s *counter[Party]) acquire(party Party, limit int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[party] >= limit {
		return false
	}
	if s.held == nil {
		s.held = map[Party]int{}
	}
	s.held[party]++
	return true
}

func (s *counter[Party]) release(party Party) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[party]--
}
