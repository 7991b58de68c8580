package links

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"

	"accord.example/boreal/internal/world/charter"
)

// A Subprocess is a Network in a process of its own. A drill that plays thousands of desks can keep its goroutines
// waiting for a second, and the links must not slow down for that.
type Subprocess struct {
	cmd *exec.Cmd

	mu       sync.Mutex
	proxies  []string
	requests io.WriteCloser
	replies  *json.Decoder
}

// A request starts the network, impairs some ways, or undoes that. Any other only asks for a reply.
type request struct {
	Charter string // the path of one, to start or to amend
	Usual   Conditions
	Ways    []Way
	Cut     Break
	Slow    *Conditions
	Undo    int
}

type reply struct {
	Error                      string
	Proxies                    []string
	Impairment                 int // a number from 1 by which to undo it
	PartnerBytes, StationBytes int64
}

// StartSubprocess is Start, in a command that calls Serve with its standard input and output.
func StartSubprocess(cmd *exec.Cmd, charterPath string, usual Conditions) (*Subprocess, error) {
	requests, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	replies, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	a := &Subprocess{cmd: cmd, requests: requests, replies: json.NewDecoder(replies)}
	if _, err := a.ask(request{Charter: charterPath, Usual: usual}); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

func (a *Subprocess) ask(r request) (got reply, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := errors.Join(json.NewEncoder(a.requests).Encode(r), a.replies.Decode(&got)); err != nil {
		return got, fmt.Errorf("the process that carries the links has ended: %w", err)
	}
	if got.Error != "" {
		return got, errors.New(got.Error)
	}
	if r.Charter != "" {
		a.proxies = got.Proxies
	}
	return got, nil
}

func (a *Subprocess) impair(r request) (undo func(), _ error) {
	got, err := a.ask(r)
	return func() { _, _ = a.ask(request{Undo: got.Impairment}) }, err // it fails only if every link is gone
}

// Proxy is as for a Network.
func (a *Subprocess) Proxy(nation int) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.proxies[nation]
}

// Amend is as for a Network.
func (a *Subprocess) Amend(charterPath string) error {
	_, err := a.ask(request{Charter: charterPath})
	return err
}

// Cut is as for a Network.
func (a *Subprocess) Cut(ways []Way, how Break) (undo func(), err error) {
	return a.impair(request{Ways: ways, Cut: how})
}

// Slow is as for a Network.
func (a *Subprocess) Slow(ways []Way, to Conditions) (undo func(), err error) {
	return a.impair(request{Ways: ways, Slow: &to})
}

// Carried is as for a Network.
func (a *Subprocess) Carried() (partnerBytes, stationBytes int64) {
	got, _ := a.ask(request{})
	return got.PartnerBytes, got.StationBytes
}

// Close ends the process.
func (a *Subprocess) Close() {
	a.requests.Close()
	_ = a.cmd.Wait()
}

// Serve runs a Network for StartSubprocess, until its requests end. They do if the caller dies.
func Serve(requests io.Reader, replies io.Writer) error {
	var n *Network
	undos := []func(){func() {}}
	for in := json.NewDecoder(requests); ; {
		var r request
		var out reply
		var undo func()
		err := in.Decode(&r)
		switch {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case n == nil:
			var c *charter.Charter
			if c, err = charter.LoadDraft(r.Charter); err == nil {
				n, err = Start(c, r.Usual)
			}
		case r.Charter != "":
			err = n.Amend(r.Charter)
		case r.Slow != nil:
			undo, err = n.Slow(r.Ways, *r.Slow)
		case r.Cut != 0:
			undo, err = n.Cut(r.Ways, r.Cut)
		default:
			undos[r.Undo]()
			out.PartnerBytes, out.StationBytes = n.Carried()
		}
		for nation := 0; err == nil && r.Charter != "" && nation < len(n.listeners); nation++ {
			out.Proxies = append(out.Proxies, n.Proxy(nation))
		}
		if err != nil {
			out.Error = err.Error()
		} else if undo != nil {
			out.Impairment, undos = len(undos), append(undos, undo)
		}
		if err := json.NewEncoder(replies).Encode(out); err != nil {
			return err
		}
	}
}
