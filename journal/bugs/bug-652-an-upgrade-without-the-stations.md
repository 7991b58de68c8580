# Bug 652: `upgrade apply` stopped a nation whose stations were down

## How it showed
A model that tested the operator's tools stopped two of a nation's three stations, and ran `boreal upgrade apply`. It exited with 0, and every order then got 503, in 3 runs of 3.

## Cause
Replicas that all restart must hear half of their stations before they grant. `Node.Upgrade` checked only that the replicas were there.

## Fix
It first asks the stations what a start would, and answers 409 unless half of them reply within 2 s.

## Cost
One more round trip. Stations that fail between that and the restart still keep the nation waiting.

## Test
`TestAnUpgradeWaitsForTheStationsThatARestartNeeds`.
