# U5: on a slow link, the console could not open a large review

An independent tester (a model) found it. At 2 Mbit/s, the review of a 600 KB write ended with "No node is available". So did the other reviews of its patient, and the bulk release, which read it too.

- **Cause.** The timeout of 5 s covered the whole response.
- **Fix.** `SilenceTimeout` restarts at each chunk of the response, or of an earlier one from the same node, behind which the browser may have queued the request.
- **Test.** `web/test/review.test.js`, "opens a review whose download takes longer than the read timeout".
- **Cost.** A node that sends slowly is no longer left. A panel still marks data whose request is older than 10 s.
