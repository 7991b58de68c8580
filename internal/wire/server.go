package wire

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/world/msg"
)

// A Server holds each caller to the access that its relation allows. A call that is not allowed, or is
// one too many, is refused before any of its messages is read, and a message that is too large is
// refused by the length in its header.
//
// gRPC has one limit on a message, and one window, for a whole server. A limit that suits
// siblings would let a partner park 16 MB in each of its calls. So each relation has a gRPC server of its
// own, and a connection is handed to one of them once the handshake has shown whose it is.
type Server struct {
	// Refused, if set before Serve, is told of each call that was beyond its caller's access.
	Refused func(caller Identity, why error)

	self            Identity
	nations         int
	admission       *admission
	handshakeWithin time.Duration
	doors           [relations]*door
	calls           counter[callKey]

	stopped context.Context
	stop    context.CancelFunc
	serving sync.RWMutex // shared by each Serve, so that Stop can wait for its listener to close
}

type callKey struct {
	caller Identity
	method string
}

// A door is the gRPC server for one relation, and the listener from which that takes its connections.
type door struct {
	access
	server  *grpc.Server
	conns   chan net.Conn
	stopped context.Context
	open    sync.Once // most processes have callers of only one relation
}

// NewServer returns a server for the members of the charter. Handlers learn who is calling from Caller.
func (e *Endpoint) NewServer(options ...grpc.ServerOption) *Server {
	s := &Server{self: e.Self(), nations: len(e.Charter().Nations), admission: newAdmission(e), handshakeWithin: handshakeTimeout}
	s.stopped, s.stop = context.WithCancel(context.Background())
	for r, access := range e.accesses {
		pings := keepalive.ServerParameters{Time: pingAfter, Timeout: 2 * pingAfter}
		if access.patient {
			pings = keepalive.ServerParameters{Time: restFor + deadAfter, Timeout: health.HangUpAfter}
		}
		s.doors[r] = &door{access: access, conns: make(chan net.Conn), stopped: s.stopped, server: grpc.NewServer(append([]grpc.ServerOption{
			grpc.Creds(alreadyAdmitted{s.admission.tls}),
			grpc.ForceServerCodecV2(codec{trusted: access.trusted}),
			grpc.ConnectionTimeout(slowHandshakeTimeout),
			grpc.KeepaliveParams(pings),
			grpc.MaxRecvMsgSize(access.requestBytes),
			grpc.MaxHeaderListSize(16 << 10),
			grpc.ReadBufferSize(0), // TLS has one
			grpc.MaxConcurrentStreams(uint32(min(4*(1+access.calls)+access.streamsPerNation*s.nations, maxStreamsPerConnection))),
			grpc.StaticStreamWindowSize(int32(min(access.requestBytes, streamWindowBytes))),
			grpc.StaticConnWindowSize(connectionWindowBytes),
		}, options...)...)}
	}
	RegisterLineServer(s.doors[siblingToReplica].server, lineService{})
	return s
}

// RegisterService is for the generated functions that register a service.
func (s *Server) RegisterService(service *grpc.ServiceDesc, handlers any) {
	for _, d := range s.doors {
		calls, streams := d.calls, d.calls+d.streamsPerNation*s.nations
		if !d.trusted && !slices.Contains(d.services, service.ServiceName) {
			calls, streams = 0, 0
		}
		// An interceptor would be too late: a unary call's message is decoded before that runs.
		guarded := *service
		guarded.Methods, guarded.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
		for i, method := range service.Methods {
			guarded.Methods[i].Handler = func(handlers any, ctx context.Context, read func(any) error, interceptor grpc.UnaryServerInterceptor) (answer any, err error) {
				err = s.guard(ctx, calls, func() error {
					answer, err = method.Handler(handlers, ctx, read, interceptor)
					return err
				})
				return answer, err
			}
		}
		for i, method := range service.Streams {
			guarded.Streams[i].Handler = func(handlers any, stream grpc.ServerStream) error {
				return s.guard(stream.Context(), streams, func() error { return method.Handler(handlers, stream) })
			}
		}
		d.server.RegisterService(&guarded, handlers)
	}
}

func (s *Server) guard(ctx context.Context, atOnce int, serve func() error) (err error) {
	var c callKey
	c.caller, _ = Caller(ctx)
	c.method, _ = grpc.Method(ctx)
	switch {
	case atOnce == 0:
		err = status.Errorf(codes.PermissionDenied, "%v may not call %s at %v", c.caller, c.method, s.self)
	case !s.calls.acquire(c, atOnce):
		err = status.Errorf(codes.ResourceExhausted, "%v has too many calls of %s open", c.caller, c.method)
	default:
		defer s.calls.release(c)
		if err = serve(); !tooLarge(err) {
			return err
		}
	}
	if s.Refused != nil {
		s.Refused(c.caller, err)
	}
	return err
}

// tooLarge has to match gRPC's words, which has no code of its own for that.
func tooLarge(err error) bool {
	text := status.Convert(err).Message()
	return strings.Contains(text, "larger than max") || strings.Contains(text, msg.ErrTooManyParts.Error())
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
			go s.greet(raw)
		case s.stopped.Err() != nil:
			return nil
		case passing != nil && passing.Temporary():
			time.Sleep(100 * time.Millisecond)
		default:
			return err
		}
	}
}

// greet finds out whose a connection is, and takes it to its door.
func (s *Server) greet(raw net.Conn) {
	defer context.AfterFunc(s.stopped, func() { raw.Close() })()
	_ = raw.SetDeadline(time.Now().Add(s.handshakeWithin)) // if that fails, so does the handshake
	conn, err := s.admission.admit(raw)
	if err != nil {
		raw.Close()
		return
	}
	d := s.doors[relationOf(conn.info.caller, s.self)]
	d.open.Do(func() { go d.server.Serve(d) })
	select {
	case d.conns <- conn: // gRPC sets a deadline of its own, and then lifts it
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
	for _, d := range s.doors {
		stopping.Go(d.server.Stop)
	}
	stopping.Wait()
}

func (d *door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.stopped.Done():
		return nil, net.ErrClosed
	}
}

func (d *door) Close() error   { return nil }
func (d *door) Addr() net.Addr { return new(net.TCPAddr) }

// A counter counts how many of something each party holds.
type counter[Party comparable] struct {
	mu   sync.Mutex
	held map[Party]int // guarded by mu
}

// acquire gives a party one more, unless it has its limit.
func (c *counter[Party]) acquire(party Party, limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held[party] >= limit {
		return false
	}
	if c.held == nil {
		c.held = map[Party]int{}
	}
	c.held[party]++
	return true
}

func (c *counter[Party]) release(party Party) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held[party]--
}
