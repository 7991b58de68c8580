package ledger

import (
	"fmt"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

func logOf(nation int, kind msg.Log) chain.Log { return chain.Log{Nation: nation, Kind: kind} }

// publish adds a notice to the nation's authority log, and has it sent to partners at once.
func (l *Ledger) publish(notice *msg.Notice) {
	l.mention(notice)
	l.outcome.Published = true
}

// mention adds a notice to the authority log, but leaves it to go out with the next heartbeat.
// Sending it at once would cost every partner a commit of its own.
func (l *Ledger) mention(notice *msg.Notice) {
	logOf(l.self, msg.Log_AUTHORITY).Append(l.store, msg.Encode(notice))
	l.copier.changes() // a partner will hold the nation's signature on it
}

// note adds to the audit trail. Orders need no entry: each has its own history.
func (l *Ledger) note(by, kind, format string, args ...any) {
	l.totals.Acts++
	l.store.Set(key(actPrefix, l.totals.Acts), msg.Encode(&Act{
		Number: l.totals.Acts, At: l.Now(), By: by, Kind: kind, What: fmt.Sprintf(format, args...), AfterOrder: l.totals.Orders,
	}))
}
