package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// helpGroups sorts the commands in "boreal --help" by the job that they are for.
var helpGroups = []struct{ title, commands string }{
	{"Try it out:", "up lab drill workload host simulate"},
	{"Order images and relays:", "order campaign opportunities"},
	{"See how things stand:", "status quota balance deeds partners satellites stations passes blackouts outages mandates audit"},
	{"Administer a nation:", "token policy lend orbits close open roster keepers backup restore recover set-time upgrade pprof"},
	{"Decide with the other nations:", "motion vote fleet"},
	{"Found an Accord, and run its processes:", "charter keys node station satellite"},
}

func groupCommands() {
	for _, group := range helpGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		names := strings.Fields(group.commands)
		for _, cmd := range root.Commands() {
			if slices.Contains(names, cmd.Name()) {
				cmd.GroupID = group.title
			}
		}
	}
}
