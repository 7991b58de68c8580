package main

import (
	"strconv"

	"github.com/spf13/cobra"
)

// A nameOrNumber is a flag that picks a satellite or a station, and for which 0 and "not given"
// differ. If it is given a name, clientCommand looks that up before the command runs.
type nameOrNumber struct {
	value *int
	name  string
}

func (o *nameOrNumber) Type() string { return "name" }

func (o *nameOrNumber) String() string {
	if o.value == nil {
		return ""
	}
	return strconv.Itoa(*o.value)
}

func (o *nameOrNumber) Set(text string) error {
	if n, err := strconv.Atoi(text); err == nil {
		*o = nameOrNumber{value: &n}
	} else {
		*o = nameOrNumber{name: text}
	}
	return nil
}

// completeWith gives a flag its shell completions.
func completeWith(cmd *cobra.Command, flag string, words ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)))
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// commandGroup is a command that only holds others.
func commandGroup(use, short string, members ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(members...)
	return cmd
}
