# Bug 118: the command line could give or vote as another nation than the one that was named

## How it showed
A tester of the clients found it. In a shell with one nation's `BOREAL_ENDPOINT` and `BOREAL_TOKEN`, a command with `--nation` or `--profile` for another acted as the first.
Also, `lend --id X --hour 3h` was told to choose a new id if it was repeated after the hour had turned, and that would have given twice.

## Cause
With endpoints given, nothing looked at the nation. The environment's endpoints and charter came before the flag `--profile`.

## Fix
A flag that names a profile or a charter comes before the environment's. If a nation is named and endpoints are given, the command checks that they are that nation's. `lend` says that the gift has been given, and that a new id would give again.

## Tests
`TestACommandActsAsTheNationThatWasNamedOrNotAtAll`. The tester's commands now fail with a clear error.

## Cost
One more request, if both a nation and endpoints are given.

## Review
The fix let a token leak. In a shell with one nation's `BOREAL_ENDPOINT` and `BOREAL_TOKEN`, `--profile` for another set the endpoints aside but not the token. So the first nation's token was sent to the other's replicas, as a proxy before a real one showed.
Now `BOREAL_TOKEN` is passed over if a flag's profile or charter has none of the replicas in `BOREAL_ENDPOINT`. `TestTheEnvironmentsTokenGoesOnlyToTheNationOfItsEndpoints` fails without that.
Without `BOREAL_ENDPOINT`, or with `--endpoint`, the token still goes where it is told to. The first test fails without its fix; the words of `lend` have none.

A second review found the same leak in the shell that `deploy.md` sets up, with `BOREAL_CHARTER`, `BOREAL_NATION` and `BOREAL_TOKEN`. There `--nation` for another sent the first nation's token to that one's real replica.
Now the token is also passed over if the profile's or charter's nation is not the one in `BOREAL_NATION`. `TestTheEnvironmentsTokenGoesOnlyToTheNationThatItNames` fails without that. Nobody else has checked this mending.
A token in a shell that names neither its nation nor its endpoints still goes where the flags say.
