# The demo and the console misreported four states

An independent tester (a model) found them in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Each reload of the demo logged a `NetworkError`. | Unloading fails the open streams, and the log is stored. | A page drops the errors of earlier pages. One that lasts is logged again. |
| A start without a reachable node showed only an error, for good. | The page waited for the administrator's session before it showed the tablets. | The tablets appear first, and the session is requested until a node answers. |
| A pending action of the console showed no progress for up to 30 s. | The dialog only disabled its buttons. | It shows a status line. |
| Suspending a mistyped user said that the user's tablets erase their patients. Revoking a mistyped device did too. | The outcome had one text. | The confirmation and the outcome warn. An unknown ID stays valid, because a reviewer needs no team. |

**Tests.** `demo.test.js` and `access.test.js`. **Cost.** None known.
