package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// Bug 1355. The bystander is down while both hours end. The forgery that nobody confirms then puts the other in doubt.
func TestAForgerFoundOutAsItsHoursAreForgottenLeavesReplicasAlike(t *testing.T) {
	r := newRumour(t)
	confirmed := r.forged(r.lie(accomplice, 1000))
	r.publish(liar, confirmed)
	r.confirm()
	elsewhere := r.lie(honest, 1000)
	elsewhere.Id.Number, elsewhere.Hour = 2, r.slot.Hour+1
	r.publish(liar, r.forged(elsewhere))

	if r.wait((r.slot.Hour + 4) * hourS); r.timesListed(bystander, confirmed) > 0 {
		t.Error("a known forger's deed is listed")
	}
	if doubted := new(ledger.Sceptic).Look(r.nations[bystander].Ledger); doubted != nil {
		t.Errorf("it still doubts %v, which a replica that restarts would not", doubted)
	}
	r.wait(r.now + hourS)
}

// Bug 1356. The honest receiver is cut off from the bystander until the hour is forgotten.
func TestAForgeryHidesNoTrueDeedOfAnHourThatIsOver(t *testing.T) {
	r := newRumour(t)
	deed, forgery := r.collude(liar, msg.Encode(r.lie(honest, 1000))), r.forged(r.lie(accomplice, 1))
	r.handDeeds(honest, deed)
	r.publish(liar, forgery)
	r.confirm()
	r.wait((r.slot.Hour + 3) * hourS)
	r.must(r.hear(bystander, honest, false))
	if r.seconds(1); r.timesListed(bystander, deed) != 1 || r.timesListed(bystander, forgery) != 0 {
		t.Errorf("the true deed is listed %d times, and the forgery %d", r.timesListed(bystander, deed), r.timesListed(bystander, forgery))
	}
}
