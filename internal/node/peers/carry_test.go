package peers

import (
	"bytes"
	"io"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

func TestAPartnerIsNotCarriedToAnAddressOfItsChoice(t *testing.T) {
	list := func(r *rig, carrier *replica, address string) {
		change := &msg.RosterChange{Does: &msg.RosterChange_Replica{Replica: &msg.Listing{Address: address}}}
		r.must(carrier.config.Endpoint.Learn(rostertest.New(r, r.charter, r.keys, 1).Make(change)))
	}
	for name, redirect := range map[string]func(r *rig, carrier *replica, to string){
		"by its roster": list,
		"by its name": func(r *rig, carrier *replica, to string) {
			const name = "partner.example:7000"
			carrier.renamed.Store(name, r.charter.Nations[1].Replicas[0].Address)
			list(r, carrier, name)
			time.Sleep(5 * time.Second)
			carrier.renamed.Store(name, to)
		},
	} {
		simulate(t, 2, func(r *rig) { r.direct = true }, func(r *rig) {
			carrier, words := r.replicas[0][0], []byte("the partner's own bytes")
			private, err := carrier.Listen(carrier.Address())
			r.must(err)
			defer private.Close()
			go func() {
				for conn, err := private.Accept(); err == nil; conn, err = private.Accept() {
					_ = conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
					if heard, _ := io.ReadAll(conn); bytes.Contains(heard, words) {
						r.Errorf("%s, a partner reached a server that is not of the Accord", name)
					}
					conn.Close()
				}
			}()
			redirect(r, carrier, private.Addr().String())
			through := r.replicas[1][1].nations[0].direct[0]
			if conn, err := tunnel(through.conn, wire.Identity{Role: wire.Replica, Nation: 1})(r.Context()); err == nil {
				defer conn.Close()
				_, _ = conn.Write(words)
			}
			time.Sleep(5 * time.Second)
		})
	}
}
