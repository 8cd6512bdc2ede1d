# A second undeclared restore loses a write that was replayed after the first

A developer (a model) suspected it from the code, and a fixture showed it in both clients.

## Cause

To bound the replays of a write that no page includes, a client replayed each write once. If a second restore lost it before a pull had delivered it, the client erased its only copy.

## Fix

Only an answer with `duplicate: true` counts toward that bound. Any other shows that the server had really lost the write.

## Test

`clients/fixtures/second-restore-of-replayed-write.json`. The mock server of `forms.test.js` now marks its repeated answer as a duplicate, as the real one does.

## Cost

None was measured.
