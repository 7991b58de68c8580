package onboard

import (
	"errors"
	"maps"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// takeBranches saves those of some branches that belong to the inventories of the rulings on board,
// and are about this satellite. It reports whether any was new.
func (c *Computer) takeBranches(branches []*msg.Branch) (news bool) {
	if len(branches) == 0 {
		return false
	}
	offered := map[msg.Digest]*msg.Branch{}
	for _, b := range branches {
		if branch, ok := escrow.OpenBranch(b); ok {
			offered[msg.DigestOf(branch)] = branch
		}
	}
	c.walk(func(id msg.Digest) *msg.Branch {
		if branch := offered[id]; branch != nil && c.branches[id] == nil {
			c.branches[id], news = branch, true
			c.save(branchPrefix+id.String(), msg.Encode(branch))
		}
		return c.branches[id]
	})
	return news
}

func (c *Computer) branch(id msg.Digest) *msg.Branch { return c.branches[id] }

// walk lists the branches that are needed to judge the deeds on board, and any that may come.
func (c *Computer) walk(find escrow.Branches) []escrow.NeededBranch {
	return c.mandates.Walk(c.config.Satellite, c.past()/escrow.HourS, find, nil)
}

// branchesLacking returns those that owners should send next.
func (c *Computer) branchesLacking() (lacking [][]byte) {
	for _, step := range c.mandates.Walk(c.config.Satellite, c.now/escrow.HourS, c.branch, nil) {
		if step.Branch == nil {
			lacking = append(lacking, step.ID[:])
		}
	}
	return lacking
}

func (c *Computer) forgetBranches() {
	needed := map[msg.Digest]bool{}
	for _, step := range c.walk(c.branch) {
		needed[step.ID] = true
	}
	maps.DeleteFunc(c.branches, func(id msg.Digest, _ *msg.Branch) bool {
		if !needed[id] {
			c.save(branchPrefix+id.String(), nil)
		}
		return !needed[id]
	})
}

func (c *Computer) restoreBranch(value []byte) error {
	saved := new(msg.Branch)
	if err := saved.UnmarshalVT(value); err != nil {
		return err
	}
	branch, ok := escrow.OpenBranch(saved)
	if !ok {
		return errors.New("it is no branch of an inventory")
	}
	c.branches[msg.DigestOf(branch)] = branch
	return nil
}
