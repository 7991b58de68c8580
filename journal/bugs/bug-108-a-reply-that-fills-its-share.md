# Bug 108: a reply that filled its owner's share never went up

## How it showed
A satellite restarts, and an owner has a share's worth of orders to send it again. The station turned that reply down, so none of them got on board in that contact,
and the owner was not heard. Other owners' orders can wait for that, since safe mode needs a majority. A partner could bring it about by filling the plan.

## Cause
A reply is written to fill the owner's share of the contact, but gets only its share of what the plan has left. The owner doesn't know how much that is.

## Fix
A reply comes with up to two shorter ones, and the station sends the first that fits. One has the soonest orders, in a quarter of the share, which no partner's larger segment
can take. The other has no commands, and needs no room in the plan.

## Tests
`TestAnOwnerIsHeardThoughItsReplyFillsItsShare`.

## Cost
Up to two more signatures for a reply that has commands. `Reply` has a new field, and a reply is now at most 1 MiB. Orders that the shorter reply leaves out still wait for the next contact.

## Review
The test fails without the shorter replies. A brief reply can overtake an older, longer one, which is no more than any station can do: we found nothing in the older one that undoes the newer and that a replay could not.
That is by reading. A reply with no commands still needs room in the plan if certificates or open votes take it over 512 bytes.
