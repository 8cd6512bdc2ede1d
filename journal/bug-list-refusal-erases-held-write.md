# Open: a proxy's 403 or 404 for the list of teams erases a held write's text on the tablet

An independent tester (a model) found it. Release 0.3.0 erases the text on every such move.

## Cause

Both clients count such a refusal as a missing token, so a removal erases the text without a status call.

## Left to try

Letting a pull that succeeds with the same token end that state. No fix was attempted.

## Test

The case `list-refusal-erases-held-write`, which is expected to fail
