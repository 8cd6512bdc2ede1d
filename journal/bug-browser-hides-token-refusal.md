# In a browser, an oversized token blocks every removal

An independent tester (a model) gave a Chromium tablet a token of about 9 KB and revoked its membership. The patient stayed visible, while Node.js and Java removed it.

## Cause

The node sent its 413 for oversized headers without CORS headers, because it had not parsed `Origin`. The browser therefore hid the status, and the client pulled
without a token only after a status that the token can cause.

## Fix

The refusal of a malformed request head allows any origin; it has no data. A proxy's refusal can lack those headers too, so in a browser the client also pulls the removals
after a pull that fails without a response. It asks the same node, and erases no write for it, because the token may be valid.

## Cost

An offline browser makes two failed requests for each pull instead of one.

## Tests

`HttpServerTest.browserCanReadTheRefusalOfOversizedHeaders`, and "gets its removals if a browser hides the refusal of its token" in `removals.test.js`. The tester's case passes in all three clients.
