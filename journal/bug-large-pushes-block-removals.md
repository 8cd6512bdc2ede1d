# Large pushes took a browser's connections from the removals

Found by a developer (a model), in Chromium with five teams at one origin.

- **How it showed.** During the uploads of three writes of 800 kB, the two teams without a stream showed reassigned patients until the uploads ended after 50 s. With two uploads, the removals took 6 s.
- **Cause.** A browser opens six connections. Three streams and three pushes left none for polls.
- **Fix.** While a following client has polled teams, each large push replaces a stream, which ends at its next page. With 1, 3 and 4 uploads, all removals arrived within about 6 s.
- **Cost.** That stream's team is polled during the upload.
- **Limit.** A removal still waits for the end of a page or an upload if all six connections carry one, as in a `sync` with five slow downloads and a push.
- **Test.** "closes one stream for each large push" in `network.test.js`
