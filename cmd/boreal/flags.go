package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// An optionalNumber is a flag for which 0 and "not given" differ.
type optionalNumber struct{ value *int }

func (o *optionalNumber) Type() string { return "number" }

func (o *optionalNumber) String() string {
	if o.value == nil {
		return ""
	}
	return strconv.Itoa(*o.value)
}

func (o *optionalNumber) Set(text string) error {
	n, err := strconv.Atoi(text)
	if err != nil {
		return errors.New("want a whole number")
	}
	o.value = &n
	return nil
}

// mayBeEmpty names the flags for which nothing is a value, and not their default.
var mayBeEmpty = []string{"note", "reason", "bar-partners", "bar-satellites"}

// inSeconds names the flags that the API takes in whole seconds, and where 0 passes for left out.
var inSeconds = []string{"duration", "every", "retention"}

// A strictValue takes its default only when its flag is left out. An empty one is most often a
// script's unset variable, and would otherwise mean every satellite, or the profile's first nation.
type strictValue struct {
	pflag.Value
	flag *pflag.Flag
}

func readStrictly(flag *pflag.Flag) {
	if flag.Value.Type() == "bool" {
		return
	}
	flag.Value = strictValue{flag.Value, flag}
	if flag.DefValue == "[]" || flag.DefValue == "0s" {
		flag.DefValue = "" // the help hides these only for types that it knows
	}
}

func (v strictValue) Set(text string) error {
	_, isList := v.Value.(pflag.SliceValue)
	switch {
	case v.flag.Changed && !isList:
		return errors.New("it is given twice")
	case text == "" && !slices.Contains(mayBeEmpty, v.flag.Name):
		return errors.New("it is empty; give a value, or leave the flag out")
	case !isList && strings.HasPrefix(v.Type(), "int"):
		n, err := strconv.ParseInt(text, 10, 64) // pflag would read 010 as 8
		if err != nil {
			return errors.New("want a whole number")
		}
		text = strconv.FormatInt(n, 10)
	case slices.Contains(inSeconds, v.flag.Name):
		if span, err := time.ParseDuration(text); err != nil || span < time.Second || span%time.Second != 0 {
			return errors.New("want one or more whole seconds, such as 4s or 48h")
		}
	}
	return v.Value.Set(text)
}

// refuseEmptyArguments does for every command's arguments what a strictValue does for a flag.
func refuseEmptyArguments(cmd *cobra.Command, args []string) error {
	// The shell asks for completions with the empty word that is being typed.
	if i := slices.Index(args, ""); i >= 0 && cmd.Name() != cobra.ShellCompRequestCmd {
		return fmt.Errorf("argument %d is empty (see %q)", i+1, cmd.CommandPath()+" --help")
	}
	return nil
}

// offerWords gives a flag its shell completions.
func offerWords(cmd *cobra.Command, flag string, words ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)))
}

func needFlags(cmd *cobra.Command, names ...string) {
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

// addBorrowingFlag lets a command cap borrowing. shared says among which orders.
func addBorrowingFlag(cmd *cobra.Command, maxBorrowedS **int64, shared string) {
	cmd.Flags().Func("max-borrowed", "the longest `time` of work on borrowed quota, "+shared+"; 0 forbids borrowing (default no cap)", func(text string) error {
		span, err := time.ParseDuration(text)
		if err != nil || span < 0 || span%time.Second != 0 {
			return errors.New("want 0, or whole seconds such as 40s or 5m")
		}
		*maxBorrowedS = new(int64(span / time.Second))
		return nil
	})
}

func showBorrowingCap(maxBorrowedS int64) string {
	if maxBorrowedS == 0 {
		return "forbidden"
	}
	return fmt.Sprintf("for at most %d s in all", maxBorrowedS)
}
