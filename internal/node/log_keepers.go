package node

import (
	"context"
	"crypto/ed25519"
	"io"

	"accord.example/boreal/internal/node/logship"
	"accord.example/boreal/internal/node/offsite"
	"accord.example/boreal/internal/node/recovery"
	"accord.example/boreal/internal/platform/headroom"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

func newShipper(n *Node) *logship.Shipper {
	return logship.New(logship.Config{
		Dir: n.config.Dir, Free: headroom.Of(n.config.Dir), Log: n.replica, View: n.machine.view, Logger: n.log,
		Current: func(ctx context.Context) bool { return n.copy.HeardEnough() && n.copy.Reread(ctx) && !n.halted() },
		Keepers: func() []int32 {
			if n.halted() { // the keepers may have a better ledger than this one
				return nil
			}
			return n.Keepers().Set.Quorum(n.Rosters().Charter(), n.Nation()).Keepers()
		},
		Dial: func(station int32) (wire.LogKeeperClient, io.Closer, error) {
			conn, err := n.endpoint.Dial(wire.Identity{Role: wire.Station, Nation: n.Nation(), Index: int(station)})
			return wire.NewLogKeeperClient(conn), conn, err
		},
		Keys: logship.Keys{
			Salt: n.accord[:], Find: n.keys.find,
			Newest: func() ed25519.PrivateKey { return append(n.ownVoices(), n.config.NationKey)[0] },
		},
	})
}

// VerifyKeepers rebuilds the ledger from a keeper, and compares it with this replica's. Only one call may run at a time.
func (n *Node) VerifyKeepers(ctx context.Context) (logship.Verification, error) {
	return n.shipper.Verify(ctx, newMachine(n.charter, n.Nation(), func(*ledger.Outcome) {}))
}

// Recover makes the disk of a replica that is not running from its keepers' log, and fences all earlier replicas.
// The other replicas copy that disk if they start empty.
func Recover(ctx context.Context, config Config) (recovery.Result, error) {
	endpoint, err := openEndpoint(config)
	if err != nil {
		return recovery.Result{}, err
	}
	return recovery.Recover(ctx, recovery.Config{
		Charter: config.Charter, Endpoint: endpoint, Dir: config.Dir, Key: config.NationKey, Log: config.Log,
		FindKey: newKeyring(config.NationKey, config.MandateKeys, config.Log).find, NoticedWithin: offsite.NoticedWithin,
		NewMachine: func() recovery.Machine { return newMachine(config.Charter, config.Nation, func(*ledger.Outcome) {}) },
	})
}

// Look serves recovery.Machine.
func (m *machine) Look(read func(*ledger.Ledger, store.Reader)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	read(m.ledger, disk.Reader(m.db))
}
