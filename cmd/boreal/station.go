package main

import (
	"crypto/ed25519"
	"log/slog"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
)

func init() { root.AddCommand(stationCommand()) }

func stationCommand() *cobra.Command {
	var config station.Config
	var charterPath, name, keyPath, clockPath, address string
	cmd := &cobra.Command{
		Use:   "station",
		Short: "Run a simulated ground station",
		Long: `A station takes each nation's signed commands, seals a plan at the cutoff before
every contact, and carries it up to the satellite. It needs no care: a station
with an empty disk is told everything again.

It also keeps a copy of its nation's records. One that has no antenna does only
that: see "boreal keepers".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			stopProfile, err := profileCPU("station")
			if err != nil {
				return err
			}
			defer stopProfile()
			if config.Clock, err = clock.Open(cmd.Context(), clockPath); err != nil {
				return err
			}
			if config.Charter, err = charter.Load(charterPath); err != nil {
				return err
			}
			rosters, err := roster.InFile(config.Charter)
			if err != nil {
				return err
			}
			if config.Key, err = charter.LoadKey(keyPath); err != nil {
				return err
			}
			if config.Station, err = stationWithKey(rosters.Charter(), name, config.Key); err != nil {
				return err
			}
			shrinkHeap()
			s, err := station.Open(config)
			if err != nil {
				return err
			}
			listener, err := s.Listen(address)
			if err != nil {
				return err
			}
			slog.Info("the station is up", "station", config.Station, "address", listener.Addr())
			return s.Run(cmd.Context(), listener)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&charterPath, "charter", "", "the signed charter `file`")
	flags.StringVar(&name, "station", "", "this station's `number` or name")
	flags.StringVar(&keyPath, "key", "", "this station's private key `file`")
	flags.StringVar(&config.DataDir, "data", "", "the `folder` for its state")
	flags.StringVar(&config.LogDir, "log-dir", "", "a `folder` outside --data for its log of plans and passes")
	flags.StringVar(&clockPath, "clock", "", "a trial's clock `file` (default UTC)")
	flags.StringVar(&address, "listen", "", "the `host:port` to listen on (default the charter's)")
	addSlowDisk(cmd)
	needFlags(cmd, "charter", "station", "key", "data")
	return cmd
}

// stationWithKey is FindStation, but tells namesakes of different nations apart by a key.
func stationWithKey(c *charter.Charter, name string, key ed25519.PrivateKey) (int, error) {
	for number, s := range c.Sites() {
		if isNamed(name, s.Name, number) && s.Key.Equal(key.Public()) {
			return number, nil
		}
	}
	return c.FindStation(name)
}
