# Attacking the clocks, and the answers to a desk

A reviewer who wrote none of it read [the keeping of the time](a-nations-time.md), [`missed`](missed-or-no-record.md) and the rule that a 4xx
changes nothing. The hardest look went to where setting the time back meets code that was written at the same time.

## Found, and mended
Each has a test that failed before.

- **An order ran twice after the time was set back.** A nation and a satellite were both four hours ahead. The nation was stopped for two hours,
  and its ledger ran on from where it had stopped, so the step back was only two hours. The satellite had counted on, and had run an order
  four hours before its window. It lost its disk, and was sent the order again, because the ledger took the step for the satellite's lead. Now no later
  boot runs any order that was sealed at the setting. Going by the longest step forward was weighed, but two leaps would defeat it, and it keeps a number that
  this does without. The story is `an_outage_hides_part_of_a_leap`, and a random walk with outages found it within 50 walks.
- **One leap emptied the mirror for as long as the leap.** The ledger forgets by its settled time, but the mirror was tidied by the present one. Its floor moved
  to next year and stayed there, so no partner's order was kept, even after `set-time`.
- **A boot that was dated late cost orders after the clock was mended.** The guess was that the ledger need only reply when a report lowers the date. That was not
  enough: a satellite that holds an order back had nothing to report, and a reply to one that had been heard carried no commands. All three have changed (`a_boot_is_dated_again`).
- **A desk could be told that nothing had changed, or that an order was unknown.** An order that had waited in the ledger could get a 4xx, even a 401 for another
  request's token. A read gave 404 for an order that was waiting. The Go client passed on a batch's 4xx results after an attempt in doubt. All three are now 503.

## Tried, and held
- 20,000 random runs of three keepers, with kills, outages, one wrong clock at a time and a minority of liars. The time was never ahead, and the truth always within the doubt.
- 1,000 walks that mix leaps and settings with waiting orders, early deeds, votes and wiped satellites (`TestSettingTheTimeBackDisturbsNoWaitOrLoan`). No twin differed,
  no grants overlapped, and no id had two orders.
- By reading only: the Broker forgets what it had under way when the era changes, and the forecast, the floor's counts and the stamps of relayed asks all drop what is dated ahead.

## The seeds
Two of 8,500 simulated seeds failed, both in `grants_run`, and neither by a clock. In 5002185 the check blamed an order that had been cancelled at its owner's
request, and whose satellite then lost its disk. In 712 the uplink is 600 bit/s. A wiped satellite had to be sent every deed again, and the one contact that was left
took 41 deeds and two orders. The third was missed. The guarantees have long said that this can happen, and no rule can make room that isn't there, so
[the check was wrong](replaced-tests.md#grants-that-a-restart-crowds-out).

Seed 712 also shows a weakness, which is left. A reply is written to fill the owner's share of the contact, but gets only its share of what the plan has spare. So a
full one is always dropped, and that owner went four contacts without being heard. Halving the replies was tried: most were still dropped, because the
replies of one contact share that room. It matters only where a segment fills its share.

## Left
- **A ledger that loses part of its lead in an outage can still run an order twice,** if the satellite shared the wrong time and loses its disk before the time is set back.
  We ran that, and it does. It takes wrong clocks on all the replicas and on the satellite, an outage of all the replicas, and a lost disk. Replicas that start behind
  their ledger could declare an unbounded doubt, but after an outage longer than the lead they see nothing amiss. It is in the guarantees, and the runbook says to restart one at a time.
- **A lying majority of the nations can make a starting nation late by its outage.** Replicas that have all just started see the same readings in two cases: a long outage
  with liars, and a short one with a bad time server. Ignoring the partners would make liars powerless, but then a bad time server and a power cut
  expire every unsealed order for good, while all the partners say that the time is wrong. Being held back gives no wrong answer, raises the alarm, and ends with one
  command, and those liars could revoke the nation anyway. So the rule stays. Silence, or any minority, holds back nobody.
