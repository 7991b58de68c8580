package audit

import (
	"cmp"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// due is when a deed must have reached its receiver. Until it is published, its giver needs witnesses too.
func (e *evidence) due(d *deed) time.Duration {
	apart := e.apart[d.Giver][d.Receiver]
	due := union(apart, e.unwitnessed(d.Giver, d.Satellite)).deadline(d.madeBy, promised)
	if !d.pending {
		due = min(due, apart.deadline(cmp.Or(e.Run.DeedsRead, e.Run.Read), promised))
	}
	return due
}

// unwitnessed is when a giver may have had no quorum of witnesses that it could reach, and that would sign for a satellite.
func (e *evidence) unwitnessed(giver, satellite int) spans {
	witnesses := e.Charter.Witnesses(giver)
	away := make([]spans, len(witnesses)+1) // away[i] is when at least i of them are
	away[0] = spans{{-never, never}}
	for _, witness := range witnesses {
		out := union(e.unlinked[giver][witness], e.unwilling(witness, giver, satellite))
		for i := len(witnesses); i > 0; i-- {
			away[i] = union(away[i], intersect(away[i-1], out))
		}
	}
	return away[len(witnesses)-e.Charter.Quorum()+1]
}

// unwilling is when a witness need not sign for a giver: from its own vote to revoke that, or a majority's, until a reinstatement.
func (e *evidence) unwilling(witness, giver, satellite int) (unwilling spans) {
	for _, v := range e.Votes {
		if !v.Revokes || v.Nation != giver || !covers(v.Motion, satellite) ||
			v.Voter != witness && e.voters(true, giver, v.Mandate, satellite) < e.Charter.Majority() {
			continue
		}
		reinstates := func(c record.Certificate) bool {
			return !c.Revokes && c.Nation == giver && covers(c.Motion, satellite) && continues(c.Motion, satellite) > v.Mandate
		}
		until := never
		if i := slices.IndexFunc(e.Certificates, reinstates); i >= 0 {
			c := e.Certificates[i]
			until = max(e.apart[c.Holder][witness].deadline(c.Seen, promised), e.apart[c.Holder][giver].deadline(c.Seen, promised))
		}
		if v.Sent < until {
			unwilling = append(unwilling, span{v.Sent, until})
		}
	}
	for _, late := range e.LateKeys {
		if late.Nation == giver || late.Nation == witness {
			unwilling = append(unwilling, span{late.From, late.To})
		}
	}
	return union(unwilling)
}

// awaitsTestimony reports whether a nation was revoked on a satellite before one time, and by another had not
// had the promised 10 s with a quorum of sound witnesses that knew of its reinstatement.
func (e *evidence) awaitsTestimony(nation, satellite int, from, to time.Duration) bool {
	return slices.ContainsFunc(e.Votes, func(v record.Vote) bool {
		return v.Revokes && v.Nation == nation && v.Sent < to && covers(v.Motion, satellite) && e.voters(true, nation, v.Mandate, satellite) >= e.Charter.Majority() &&
			(e.lostQuorum(nation) || e.unwitnessed(nation, satellite).deadline(v.Sent, promised) >= from)
	})
}

// lostQuorum reports whether so many of a giver's witnesses have lost their ledgers that the rest are no quorum.
func (e *evidence) lostQuorum(giver int) bool {
	sound := slices.DeleteFunc(slices.Clone(e.Charter.Witnesses(giver)), func(witness int) bool { return e.lostLedger[witness] })
	return len(sound) < e.Charter.Quorum()
}

// madeTooLate reports whether a deed was made when its giver had no quorum of witnesses left that did not know
// of its mandate's revocation, and nobody has voted for a later mandate there.
func (e *evidence) madeTooLate(d *deed) bool {
	if e.Run.Shared || e.lostLedger[d.Giver] || slices.ContainsFunc(e.Votes, func(v record.Vote) bool {
		return !v.Revokes && v.Nation == d.Giver && v.Mandate > d.Mandate && covers(v.Motion, d.Satellite)
	}) {
		return false
	}
	unaware := slices.DeleteFunc(slices.Clone(e.Charter.Witnesses(d.Giver)), func(witness int) bool {
		return !e.lostLedger[witness] && slices.ContainsFunc(e.Certificates, func(c record.Certificate) bool {
			return c.Revokes && c.Holder == witness && c.Nation == d.Giver && c.Mandate == d.Mandate && covers(c.Motion, d.Satellite) && c.Seen < d.madeAfter
		})
	})
	return len(unaware) < e.Charter.Quorum()
}

// requireWitnesses blames a deed that counted at some moment, if from its debit until then too many
// of its giver's witnesses were surely stopped, or beyond a cut.
func (e *evidence) requireWitnesses(told *record.Deed, counted time.Duration, f *Finding) {
	d := e.named(record.DeedID{Giver: told.Giver, Mandate: told.Mandate, Number: told.Number})
	if d == nil {
		return
	}
	able := slices.DeleteFunc(slices.Clone(e.Charter.Witnesses(d.Giver)), func(witness int) bool {
		return slices.ContainsFunc(e.Faults, func(fault record.Fault) bool {
			struck := slices.Contains(fault.Nations, witness)
			beyond := fault.Do == record.Cut && struck != slices.Contains(fault.Nations, d.Giver)
			stopped := (fault.Do == record.Kill || fault.Do == record.Pause) && struck && len(fault.Replicas) == len(e.Charter.Nations[witness].Replicas)
			// A fault is sure only well inside the times that the record gives for it.
			return (beyond || stopped) && fault.From+time.Second <= d.madeAfter && max(counted, d.madeAfter) <= fault.To-time.Second
		})
	})
	if len(able) < e.Charter.Quorum() {
		f.violate("%s counted at %s without its witnesses, of whom only %v could have signed", e.deedName(told), moment(counted), able)
	}
}
