package links

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"accord.example/boreal/internal/platform/socket"
)

// A connection takes two open files of whichever process carries it, and 36 nations have 50,000. So a Network can
// leave the carrying to relays, which are processes of their own. It still listens and reads each request, and then
// passes the socket to the relay of that pair of nations, whichever of the two called. So all that shares a link's cap
// is in one process, and no byte takes an extra hop. A cut or a slowdown returns once every relay has put it in force.

// mostAwaitingRelay bounds the connections of one nation that have been accepted and not yet handed over. The rest wait in the kernel, where they take no file.
const mostAwaitingRelay = 32

// A relay is the Network's end of one such process.
type relay struct {
	cmd     *exec.Cmd
	sockets *net.UnixConn // each datagram is a route, with the caller's socket
	input   io.WriteCloser

	mu      sync.Mutex // guards all below, and holds for an update and its answer
	answers *json.Decoder
	carried carried
}

// An update gives a relay the present state of some links. The first also says how many nations there are.
type update struct {
	Nations int
	States  []wayState
}

type wayState struct {
	Way
	Conditions
	Cut Break
}

// carried is a relay's answer to any update.
type carried struct{ PartnerBytes, StationBytes int64 }

// StartRelays leaves all connections to some processes, each of which must call ServeRelay. It must come
// before any connection, and not beside a fault. The relays end with Close, or with this process.
func (n *Network) StartRelays(cmds []*exec.Cmd) error {
	var relays []*relay
	defer func() { n.relays.Store(&relays) }()
	if len(cmds) == 0 {
		return nil
	}
	for _, listener := range n.listeners {
		if err := deferAccepts(listener); err != nil {
			return err
		}
	}
	for _, cmd := range cmds {
		r, err := startRelay(cmd)
		if err == nil {
			relays = append(relays, r)
			_, err = r.tell(update{Nations: len(n.links), States: n.states(everyWay(len(n.links)))})
		}
		if err != nil {
			return fmt.Errorf("starting a relay for the links between nations: %w", err)
		}
	}
	return nil
}

func startRelay(cmd *exec.Cmd) (*relay, error) {
	syscall.ForkLock.RLock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_DGRAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	theirs := os.NewFile(uintptr(pair[1]), "sockets")
	defer theirs.Close()
	ours, err := adopt(pair[0])
	if err != nil {
		return nil, err
	}
	cmd.ExtraFiles = []*os.File{theirs}
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		ours.Close()
		return nil, err
	}
	return &relay{cmd: cmd, sockets: ours.(*net.UnixConn), input: input, answers: json.NewDecoder(output)}, nil
}

// adopt makes a connection of a socket's descriptor, which it closes.
func adopt(fd int) (net.Conn, error) {
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	return net.FileConn(file)
}

func everyWay(nations int) (ways []Way) {
	for from := range nations {
		for to := range nations {
			ways = append(ways, Way{from, to})
		}
	}
	return ways
}

func (n *Network) states(ways []Way) (states []wayState) {
	for _, way := range ways {
		s := n.links[way.From][way.To].now()
		states = append(states, wayState{way, s.Conditions, s.cut})
	}
	return states
}

func (n *Network) allRelays() []*relay {
	if relays := n.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

// relayOf returns nil if this process carries everything itself.
func (n *Network) relayOf(way Way) *relay {
	relays := n.allRelays()
	if len(relays) == 0 {
		return nil
	}
	low, high := min(way.From, way.To), max(way.From, way.To)
	return relays[(high*(high+1)/2+low)%len(relays)]
}

// tellRelays returns once each has the present state of those of the ways that it carries. One that has died carries nothing, and Err reports it.
func (n *Network) tellRelays(ways []Way) {
	byRelay := map[*relay][]Way{}
	for _, way := range ways {
		if r := n.relayOf(way); r != nil {
			byRelay[r] = append(byRelay[r], way)
		}
	}
	var telling sync.WaitGroup
	for r, ways := range byRelay {
		telling.Go(func() { _, _ = r.tell(update{States: n.states(ways)}) })
	}
	telling.Wait()
}

// tell returns the relay's last count, even if it no longer answers.
func (r *relay) tell(u update) (carried, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := json.NewEncoder(r.input).Encode(u)
	if err == nil {
		err = r.answers.Decode(&r.carried)
	}
	return r.carried, err
}

// handOver gives the relay a copy of the caller's socket.
func (r *relay) handOver(caller net.Conn, to route) error {
	raw, err := caller.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	text, err := json.Marshal(to)
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { _, _, err = r.sockets.WriteMsgUnix(text, syscall.UnixRights(int(fd)), nil) })
	return errors.Join(closed, err)
}

func (r *relay) stop() {
	r.sockets.Close()
	r.input.Close()
	_ = r.cmd.Wait()
}

// Err reports a relay that has died, and taken its links with it. It must come before Close.
func (n *Network) Err() (err error) {
	for i, r := range n.allRelays() {
		if _, lost := r.tell(update{}); lost != nil {
			err = errors.Join(err, fmt.Errorf("relay %d of the links between nations ended by itself: %w", i, lost))
		}
	}
	return err
}

// RelayPIDs returns the relays' process ids.
func (n *Network) RelayPIDs() (pids []int) {
	for _, r := range n.allRelays() {
		pids = append(pids, r.cmd.Process.Pid)
	}
	return pids
}

// ServeRelay is all that a relay's process does. It returns when its input ends, and the process should then exit.
func ServeRelay() error {
	const firstExtraFile = 3
	conn, err := adopt(firstExtraFile)
	sockets, isUnix := conn.(*net.UnixConn)
	if err != nil || !isUnix {
		return errors.New("a relay is started only by the lab")
	}
	n := &Network{under: socket.TCP}
	for updates := json.NewDecoder(os.Stdin); ; {
		var u update
		if err := updates.Decode(&u); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if n.links == nil {
			n.links = newLinks(u.Nations, Conditions{})
			go n.takeOver(sockets) // nothing comes until this update is answered
		}
		for _, s := range u.States {
			l := n.links[s.From][s.To]
			l.mu.Lock()
			l.enter(s.Conditions, s.Cut)
			l.mu.Unlock()
		}
		if err := json.NewEncoder(os.Stdout).Encode(carried{n.partnerBytes.Load(), n.stationBytes.Load()}); err != nil {
			return err
		}
	}
}

// takeOver carries each connection that is handed over. One that it has no descriptor for is closed, and its caller tries again.
func (n *Network) takeOver(sockets *net.UnixConn) {
	text, rights := make([]byte, 4096), make([]byte, syscall.CmsgSpace(4))
	for {
		textBytes, rightsBytes, _, _, err := sockets.ReadMsgUnix(text, rights)
		if err != nil {
			return
		}
		caller, err := adoptSent(rights[:rightsBytes])
		var r route
		if err == nil {
			err = json.Unmarshal(text[:textBytes], &r)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "a relay dropped a connection:", err)
			continue
		}
		go func() {
			defer caller.Close()
			n.tunnel(context.Background(), caller, r)
		}()
	}
}

func adoptSent(rights []byte) (net.Conn, error) {
	messages, err := syscall.ParseSocketControlMessage(rights)
	if err != nil || len(messages) != 1 {
		return nil, syscall.EMFILE // the kernel leaves out a descriptor that there is no room for
	}
	fds, err := syscall.ParseUnixRights(&messages[0])
	if err != nil || len(fds) != 1 {
		return nil, syscall.EMFILE
	}
	return adopt(fds[0])
}
