# Bug 533: a satellite's list lacked some of its refused orders

Fixed. Found by a model that tested the API's doors.

## How it showed
An order named a target and satellite 3, and was refused as `not_visible`. It showed `"satellite": 3`, but `?satellite=3` didn't list it. A watch of that satellite missed it too.

## Cause
An order with no sighting is stored with no satellite. Its view fell back on the request's, and the filters didn't.

## The fix
Views, lists and watches share `Order.ListedOn`. The index by day that earlier releases wrote has no satellite for such orders, so a search reads each order that shows none. That needs no migration.

## Cost
A list by satellite decodes the orders that were refused without a sighting, where it used to pass over them.

## Test
`TestARefusalIsListedUnderTheSatelliteThatItNamed`.
