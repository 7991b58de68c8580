package main

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
)

func init() {
	root.AddCommand(commandGroup("keys", "Make private keys and show their public halves", keysNewCommand(), keysShowCommand()))
}

func keysNewCommand() *cobra.Command {
	var draft, nation string
	var satellites []string
	cmd := &cobra.Command{
		Use:   "new (FILE | DIR --charter FILE)",
		Short: "Make one key, or all the keys that a charter needs from you",
		Long: `Make one private key in FILE.

With --charter, make in DIR the keys of a nation (its own, its replicas' and its
stations') or of some satellites, and write their public halves into the charter.
Keys already in DIR are used again, and never replaced.`,
		Example: `  boreal keys new keys --charter accord.yaml --nation Aldmark
  boreal keys new satellite-keys --charter accord.yaml --satellites all`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if (draft == "") != (nation == "" && len(satellites) == 0) {
				return errors.New("--charter goes with --nation or --satellites, to say whose keys to make")
			}
			if draft == "" {
				public, private := charter.NewKey()
				if err := charter.SaveKey(args[0], private); err != nil {
					return err
				}
				cmd.Printf("%s  key: %s\n", args[0], base64.StdEncoding.EncodeToString(public))
				return nil
			}
			return editCharter(cmd, draft, func(c *charter.Charter) error {
				slots, err := chosenKeySlots(c, nation, satellites)
				if err == nil {
					err = durable.MkdirAll(args[0], 0o700)
				}
				if err != nil {
					return err
				}
				for _, slot := range slots {
					if err := slot.fill(args[0]); err != nil {
						return err
					}
				}
				cmd.Printf("Private keys in %s: %d. Keep them, and pass on only %s.\n", args[0], len(slots), draft)
				return nil
			})
		},
	}
	cmd.Flags().StringVar(&draft, "charter", "", "the charter to write public keys into")
	cmd.Flags().StringVar(&nation, "nation", "", "make this nation's keys")
	cmd.Flags().StringSliceVar(&satellites, "satellites", nil, `make these satellites' keys: names, numbers, or "all" that have none`)
	return cmd
}

// A keySlot is a place for a public key in a charter.
type keySlot struct {
	holder, file string
	public       *ed25519.PublicKey
	seal         *[]byte // only a satellite has one
}

func nationKeySlots(c *charter.Charter, number int) []keySlot {
	nation := &c.Nations[number]
	slots := []keySlot{{"nation " + nation.Name, fmt.Sprintf("nation-%d.key", number), &nation.Key, nil}}
	for i := range nation.Replicas {
		holder, file := fmt.Sprintf("replica %d of %s", i, nation.Name), fmt.Sprintf("nation-%d-replica-%d.key", number, i)
		slots = append(slots, keySlot{holder, file, &nation.Replicas[i].Key, nil})
	}
	for i, station := range c.Sites() {
		if station.Nation == number {
			slots = append(slots, keySlot{"station " + station.Name, fmt.Sprintf("station-%d.key", i), &station.Key, nil})
		}
	}
	return slots
}

func satelliteKeySlot(c *charter.Charter, number int) keySlot {
	satellite := &c.Satellites[number]
	return keySlot{"satellite " + satellite.Name, fmt.Sprintf("%d.key", number), &satellite.Key, &satellite.SealKey}
}

func chosenKeySlots(c *charter.Charter, nation string, satellites []string) (slots []keySlot, err error) {
	if nation != "" {
		number, err := c.FindNation(nation)
		if err != nil {
			return nil, err
		}
		slots = nationKeySlots(c, number)
	}
	if len(satellites) == 1 && satellites[0] == "all" {
		for number, satellite := range c.Satellites {
			if len(satellite.Key) == 0 {
				slots = append(slots, satelliteKeySlot(c, number))
			}
		}
		return slots, nil
	}
	for _, name := range satellites {
		number, err := c.FindSatellite(name)
		if err != nil {
			return nil, err
		}
		slots = append(slots, satelliteKeySlot(c, number))
	}
	return slots, nil
}

// fill puts the key from the folder into the slot, making it first if need be.
// It never displaces another key, which would be somebody else's.
func (slot keySlot) fill(folder string) error {
	path := filepath.Join(folder, slot.file)
	key, err := charter.LoadKey(path)
	missing := errors.Is(err, os.ErrNotExist)
	if err != nil && !missing {
		return err
	}
	if len(*slot.public) != 0 && (missing || !slot.public.Equal(key.Public())) {
		return fmt.Errorf("the charter already has a key for %s, and it isn't %s; to replace it, empty it in the charter first", slot.holder, path)
	}
	if missing {
		_, key = charter.NewKey()
		if err := charter.SaveKey(path, key); err != nil {
			return err
		}
	}
	*slot.public = key.Public().(ed25519.PublicKey)
	if slot.seal != nil {
		*slot.seal = charter.SealKey(key).PublicKey().Bytes()
	}
	return nil
}

func keysShowCommand() *cobra.Command {
	var draft string
	cmd := &cobra.Command{
		Use:   "show FILE...",
		Short: "Print the public halves of keys, or check them against a charter",
		Long: `Print each key's public half, and the seal_key that it would have as a satellite's.

With --charter, say instead whose key each is there, and fail if one isn't listed.
Do that before you sign a charter that has been through other hands.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			holders, err := keyHolders(draft)
			if err != nil {
				return err
			}
			for _, path := range paths {
				key, err := charter.LoadKey(path)
				if err != nil {
					return err
				}
				public, seal := key.Public().(ed25519.PublicKey), charter.SealKey(key).PublicKey().Bytes()
				if draft == "" {
					cmd.Printf("%s  key: %s  seal_key: %s\n", path, base64.StdEncoding.EncodeToString(public), base64.StdEncoding.EncodeToString(seal))
				} else if slot, ok := holders[string(public)]; !ok {
					return fmt.Errorf("%s doesn't list the key in %s", draft, path)
				} else if slot.seal != nil && string(*slot.seal) != string(seal) {
					return fmt.Errorf("%s has the wrong seal_key for %s, so someone else could read its targets", draft, slot.holder)
				} else {
					cmd.Printf("%s  %s\n", path, slot.holder)
				}
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&draft, "charter", "", "the charter to look the keys up in")
	return cmd
}

// keyHolders indexes the slots of the charter at path, if one is given, by public key.
func keyHolders(path string) (map[string]keySlot, error) {
	if path == "" {
		return nil, nil
	}
	c, err := charter.LoadDraft(path)
	if err != nil {
		return nil, err
	}
	rosters, err := roster.InFile(c)
	if err != nil {
		return nil, err
	}
	holders := map[string]keySlot{}
	for nation := range c.Nations {
		for _, slot := range nationKeySlots(rosters.Charter(), nation) {
			holders[string(*slot.public)] = slot
		}
	}
	for satellite := range c.Satellites {
		slot := satelliteKeySlot(c, satellite)
		holders[string(*slot.public)] = slot
	}
	return holders, nil
}
