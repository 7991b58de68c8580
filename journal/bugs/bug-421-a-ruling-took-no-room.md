# Bug 421: the auditor gave a ruling no room on the uplink

Simulator seed 900000200311 broke `working_nations_grant` at `567762f6`: an order was refused `no_pass` that the auditor said fitted.

The nation's share of the last contact was 855 bytes, on an uplink of 600 bit/s, and the satellite still lacked two rulings. The ledger found no room beside those.
The auditor sized a certificate by its votes, and a ruling in the sequence has signatures in place of votes. So it counted both as empty. It now counts the signatures, at no cost to the system.
`TestARulingInTheSequenceTakesRoomOnTheUplink` shows that, and with it the seed passes at that commit.

Two things in the ledger are unchanged, and matter only where a share is a few hundred bytes. It sets room aside for rulings only if the order's hours have deeds (`provable`).
And it doesn't call that refusal retryable, though an earlier contact will most likely carry the rulings up.
