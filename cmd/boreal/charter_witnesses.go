package main

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/world/charter"
)

func charterWitnessesCommand() *cobra.Command {
	var write bool
	cmd := &cobra.Command{
		Use:   "witnesses CHARTER ROUND_TRIPS",
		Short: "Suggest near witnesses for each nation, from measured round trips",
		Long: `Suggest the six nearest partners as each nation's witnesses, so that a loan between
neighbours crosses no ocean. ROUND_TRIPS is a CSV file. Each line has two nations
and their round trip in milliseconds, such as "Aldmark,Brennia,23.5". A pair that
is left out counts as far apart.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			suggest := func(c *charter.Charter) error { return suggestWitnesses(cmd, c, args[1]) }
			if write {
				return editCharter(cmd, args[0], suggest)
			}
			c, err := charter.LoadDraft(args[0])
			if err == nil {
				err = suggest(c)
			}
			if err == nil {
				cmd.Println("The charter is unchanged. Add --write to name these witnesses in it.")
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&write, "write", false, "name them in the charter, which makes it a new Accord's")
	return cmd
}

func suggestWitnesses(cmd *cobra.Command, c *charter.Charter, path string) error {
	if len(c.Nations) <= charter.MostWitnesses+1 {
		return fmt.Errorf("among %d nations every partner is a witness, so there is nothing to choose", len(c.Nations))
	}
	trips, err := c.LoadRoundTrips(path)
	if err != nil {
		return err
	}
	var before []string
	for giver := range c.Nations {
		before = append(before, quorumWithin(c, trips, giver))
	}
	c.NameNearestWitnesses(trips.Between)
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NATION\tQUORUM WITHIN\tWAS\tWITNESSES")
	for giver, nation := range c.Nations {
		var names []string
		for _, witness := range nation.Witnesses {
			names = append(names, c.Nations[witness].Name)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", nation.Name, quorumWithin(c, trips, giver), before[giver], strings.Join(names, ", "))
	}
	return table.Flush()
}

// quorumWithin is the round trip in which a giver reaches a quorum of its witnesses.
func quorumWithin(c *charter.Charter, trips charter.RoundTrips, giver int) string {
	var each []time.Duration
	for _, witness := range c.Witnesses(giver) {
		each = append(each, trips.Between(giver, witness))
	}
	if slices.Sort(each); each[c.Quorum()-1] == charter.Unmeasured {
		return "unknown"
	}
	return fmt.Sprintf("%d ms", each[c.Quorum()-1].Round(time.Millisecond).Milliseconds())
}
