# Large pushes took a browser's connections from the removals

Found by a developer (a model), in Chromium with five teams at one origin.

- **How it showed.** During the uploads of three writes of 800 kB, the two teams without a stream showed reassigned patients until the uploads ended after 50 s. With two uploads, the removals took 6 s.
- **Cause.** A browser opens six connections. Three streams and three pushes left none for polls.
- **Fix.** While a following client has polled teams, each large push replaces a stream, which ends at its next page. With 1, 3 and 4 uploads, all removals arrived within about 6 s.
- **Cost.** That stream's team is polled during the upload.
- **Second trigger.** During a `sync`, four downloads and two uploads blocked the poll of a fifth team until a whole download ended. That was reproduced with a scripted `fetch` that has six connections, not in a browser. While over six pulls and large pushes are open, a download now ends at its first page after 5 s, and is requested again. That costs a request and the buffered data, also outside browsers.
- **Open.** The removal still waits for the end of one page or upload. Aborting an incomplete page would keep a large record from ever arriving, and a reserved connection would make new writes wait for such a page. Neither was built.
- **Tests.** "closes one stream for each large push" in `network.test.js`, and `connection-limit.test.js`, whose second test expects the failure
