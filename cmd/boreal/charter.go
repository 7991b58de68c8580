package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/platform/strict"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

func init() {
	root.AddCommand(commandGroup("charter", "Draft, sign and check an Accord's founding file",
		charterNewCommand(), charterAddSatellitesCommand(), charterWitnessesCommand(), charterSignCommand(), charterCheckCommand()))
}

func charterNewCommand() *cobra.Command {
	var size charter.Size
	var start string
	var names []string
	cmd := &cobra.Command{
		Use:   "new FILE",
		Short: "Draft a charter to edit, with no keys or addresses yet",
		Example: `  boreal charter new accord.yaml --nations 3 --shares 2,1,1 --stations 6 --satellites 12
  boreal charter new accord.yaml --names Aldmark,Brennia --stations 4 --satellites 0`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if _, err := os.Stat(args[0]); err == nil {
				return fmt.Errorf("%s exists already; choose another name", args[0])
			}
			size.Start = time.Now().Truncate(time.Hour)
			if start != "" {
				if size.Start, err = strict.ParseTime(start); err != nil {
					return fmt.Errorf("--start must be a time such as 2027-01-31T12:00:00Z: %w", err)
				}
			}
			if listed := max(len(names), len(size.Shares)); listed > 0 && !cmd.Flags().Changed("nations") {
				size.Nations = listed
			}
			c, err := draftCharter(size, names)
			if err != nil {
				return err
			}
			if err := c.Save(args[0]); err != nil {
				return err
			}
			if c.SmallShares == charter.Pieces {
				cmd.Println(piecesNote)
			}
			cmd.Printf("Drafted %s. Fill in its addresses. Then each nation runs\n  boreal keys new DIR --charter %[1]s --nation NAME\n", args[0])
			return nil
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&size.Nations, "nations", 7, "how many nations")
	flags.StringSliceVar(&names, "names", nil, "the nations' names (default invented ones)")
	flags.Int64SliceVar(&size.Shares, "shares", nil, "one whole weight for each nation (default equal)")
	flags.IntVar(&size.Replicas, "replicas", 3, "replicas a nation: 1, 3 or 5")
	flags.IntVar(&size.Stations, "stations", 60, "how many stations, dealt to the nations in turn")
	flags.IntVar(&size.Antennas, "antennas", 0, "antennas a station (default satellites over stations, rounded up)")
	flags.IntVar(&size.Keepers, "keepers", 0, keepersUsage)
	flags.IntVar(&size.Satellites, "satellites", 240, "how many reference satellites; 0 to add only your own")
	flags.Var((*fleetFlag)(&size.Physical), "fleet", fleetHelp)
	offerWords(cmd, "fleet", "physical", "reference")
	flags.StringVar(&start, "start", "", "when mission time begins, on the hour (default this hour)")
	return cmd
}

func draftCharter(size charter.Size, names []string) (*charter.Charter, error) {
	c, err := charter.Draft(size)
	if err != nil {
		return nil, err
	}
	if len(names) > 0 && len(names) != len(c.Nations) {
		return nil, fmt.Errorf("there are %d names for %d nations; give one each", len(names), len(c.Nations))
	}
	for i, name := range names {
		c.Nations[i].Name = name
	}
	for i, station := range c.Stations {
		_, rest, _ := strings.Cut(station.Name, "-")
		c.Stations[i].Name = c.Nations[station.Nation].Name + "-" + rest
	}
	if err := c.ValidateDraft(); err != nil {
		return nil, err
	}
	if size.Satellites == 0 { // which Draft takes for its default
		c.Satellites = nil
	}
	return c, nil
}

// --centre-alone lets a nation that has lost most keepers go on with no vote. It is off because a nation that loses its replicas' disks
// then needs that vote. Turn it on where keepers are likelier to be lost than the centre. See journal/who-goes-on-alone.md.
const centreAloneUsage = "have each nation choose that its centre, and not its keepers, may go on alone"

const keepersUsage = "how many stations with no antenna each nation has besides, as keepers of its copy; two are advised"

const piecesNote = "Some shares are too small to use in every hour, so the charter has `small_shares: pieces`: they get larger pieces of fewer hours."

// editCharter changes a charter's file. If the change voids the signatures it
// drops them, and says so.
func editCharter(cmd *cobra.Command, path string, change func(*charter.Charter) error) error {
	c, err := charter.LoadDraft(path)
	if err != nil {
		return err
	}
	defaulted := c.DefaultToPieces() // its shares may have been edited since it was drafted
	if err := change(c); err != nil {
		return err
	}
	if defaulted {
		cmd.Println(piecesNote)
	}
	if c.HasSignatures() && len(c.Unsigned()) == len(c.Nations) {
		c.Signatures = nil
		cmd.Println("The charter has changed, so every nation must sign it again.")
	}
	return c.Save(path)
}

func charterAddSatellitesCommand() *cobra.Command {
	var kindName, sensorName string
	cmd := &cobra.Command{
		Use:   "add-satellites CHARTER ORBITS",
		Short: "Add the satellites of a TLE or OMM file to a charter",
		Long: `Add every satellite in ORBITS, which holds two-line element sets or CCSDS OMMs
(JSON, XML, CSV or keyword = value). They get the reference budgets and hardware
of their kind, which you can then edit under "models".`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			kind, err := charter.ParseKind(kindName)
			sensor, sensorErr := charter.ParseSensor(sensorName)
			if err := errors.Join(err, sensorErr); err != nil {
				return err
			}
			entries, err := readOrbits(args[1])
			if err != nil {
				return err
			}
			return editCharter(cmd, args[0], func(c *charter.Charter) error {
				for _, entry := range entries {
					satellite := charter.NewSatellite(entry.Name, kind, entry.Elements)
					if sensor != charter.NoSensor {
						satellite.Equip(sensor)
					}
					c.Satellites = append(c.Satellites, satellite)
				}
				if err := c.ValidateDraft(); err != nil {
					return err
				}
				cmd.Printf("Satellites added: %d, making %d.\n", len(entries), len(c.Satellites))
				return nil
			})
		},
	}
	cmd.Flags().StringVar(&kindName, "kind", "imaging", "imaging or relay")
	cmd.Flags().StringVar(&sensorName, "sensor", "", "optical or radar, with the physical fleet's slew and least cost (default an ideal imager)")
	offerWords(cmd, "sensor", "optical", "radar")
	offerWords(cmd, "kind", "imaging", "relay")
	return cmd
}

func readOrbits(path string) ([]orbit.Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, orbit.MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	entries, err := orbit.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return entries, nil
}

func charterSignCommand() *cobra.Command {
	var keyPath string
	cmd := &cobra.Command{
		Use:   "sign CHARTER --key FILE",
		Short: "Sign a charter for the nation whose key this is",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := charter.LoadKey(keyPath)
			if err != nil {
				return err
			}
			return editCharter(cmd, args[0], func(c *charter.Charter) error {
				if err := c.Validate(); err != nil {
					return err
				}
				nation := slices.IndexFunc(c.Nations, func(n charter.Nation) bool { return n.Key.Equal(key.Public()) })
				if nation < 0 {
					return fmt.Errorf("%s is no nation's key in this charter; use your nation-N.key", keyPath)
				}
				if err := c.Sign(nation, key); err != nil {
					return err
				}
				cmd.Printf("%s signed %x.\n", c.Nations[nation].Name, c.Fingerprint())
				if waiting := c.Unsigned(); len(waiting) > 0 {
					cmd.Printf("Still to sign: %s.\n", strings.Join(waiting, ", "))
				}
				return nil
			})
		},
	}
	cmd.Flags().StringVar(&keyPath, "key", "", "the nation's private key")
	needFlags(cmd, "key")
	return cmd
}

func charterCheckCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check CHARTER",
		Short: "Check that an Accord can run on a charter, and print its fingerprint",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := charter.Load(args[0])
			if err != nil {
				return err
			}
			fingerprint, warnings := fmt.Sprintf("%x", c.Fingerprint()), c.Warnings()
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{
					"name": c.Name, "fingerprint": fingerprint, "warnings": append([]string{}, warnings...),
					"nations": len(c.Nations), "stations": c.CountStations(), "satellites": len(c.Satellites),
				})
			}
			cmd.Printf("%s is valid and signed by all.\nNations %d, stations %d, satellites %d.\nFingerprint %s\n",
				c.Name, len(c.Nations), c.CountStations(), len(c.Satellites), fingerprint)
			for _, warning := range warnings {
				cmd.Printf("Warning: %s.\n", warning)
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, for programs")
	return cmd
}
