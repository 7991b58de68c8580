# Bug 582: a change of the fleet was refused just after the founding

## How it showed
A model that tested the system ran `fleet add` as soon as `boreal up` was ready. In two runs of three it got `every nation must upgrade first`, though all ran one release.

## Cause
A nation says which wire it reads among the first entries of its log. One that has said none counts as reading wire 11, and so did one of whose log nothing had come yet.

## Fix
While a partner's log is empty, the vote gets 503 and that partner's name, and the client tries again. A blackout or an upload of orbits still gets 409 in that moment, and says truly whom the nation has yet to hear.

## Cost
If a partner has never started, the command waits out its timeout before it says so.

## Test
`TestAChangeOfTheFleetIsNotRefusedBeforeThePartnersAreHeard`.
