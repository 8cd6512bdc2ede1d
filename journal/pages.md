# The console and the demo

## Problem

On 0.1.0, a double click on Release, or a click during a refresh, released another patient's note unreviewed. In the demo,
typing during a reassignment saved the note to another patient. Both pages replaced their elements at each refresh, which also
lost the focus, and the demo selected the first patient when the selected one disappeared.

## Rendering

| Option | Result |
| --- | --- |
| Own code that replaces children when the data changed (0.1.0) | Under writes the data always changes. |
| Preact with htm | `org.mvnpm:preact` was not available from the Maven mirror. Not built. |
| lit-html 3.3.3 | Chosen. Its core is 7 KB, it has keyed lists, and it needs no build step and no `eval`. |

The server reads lit-html from its Maven jar, and the demo bundles the npm package. A test compares the two files. Bare
imports need an inline import map, which the Content Security Policy allows by its hash.

## Keyed lists are not the fix

They keep the focus, but a row still moves under the pointer when the one above it goes. So a row can only open a modal
review, and each step of that dialog captures its keys and its patient version. The outcome stays in the dialog, so a further
click cannot reach the list. Three guards remain for input that was meant for the previous step: a click with `detail` above 1,
a key repeat, and anything in a step's first 500 ms. Removing any one of them fails a test.

A fourth mutation, which read the version again just before the release, passed at first: the test injected its competing write
later than that. A test now asserts the version in the request.

A frozen review would keep purged text on the screen. So it is read again every 2 s, and a difference replaces it by a step that
has no decision, only Continue. The patient's version is left out of the comparison, or a busy chart could never be reviewed.

## Failover

A console that calls another node makes a cross-origin request. Allowing any origin on administrator routes was the smallest
change, but widens what every deployment accepts. Instead, nodes allow each other's advertised URLs.

One run on three nodes and 3 cores, with 301 held writes of one patient: a review of 50 loaded in 0.85 s. The serving node was then
paused and Release pressed. The node was shown as down after 8.4 s and the release completed after 10.4 s. After the node resumed,
the patient's version had advanced by exactly 50.

A reviewer had no failover at first, because the node URLs came from the cluster status, which that token cannot read.
`GET /v1/admin/session` now returns them. It also replaced the page's parsing of the token, which configurable claims would have broken.

## Sections and focus

On one long page the queue began below the cluster's tables, and its counts and ages were options of a closed select. Each duty now has a
section, and hidden listings are not polled.

Returning the focus after one's own decision missed a colleague's decision, and a Next or Save button that became disabled. So each
render now moves a lost focus to the nearest remaining container, and buttons use `aria-disabled`. axe-core then reported one more
defect: a long review was a scrolling region without a tab stop.

A count was reused for 20 times its duration, so a request of 5 s during a failover would have fixed it for 100 s. The limit is now 5 s.

## Drafts

A draft is text that the client library does not know, and a tablet gets no purge notice for a patient that it has lost.
Queueing the draft at the moment of the loss would hand it to the library, but would cut a sentence that is being typed. So the
draft stays in its form, and the demo asks the status call whether its patient or record was purged.

## Limits

- The API cannot filter purges, so a search reads the whole listing once, 10,000 purges in a request.
- A new cluster cannot have an expired key, so the browser test of Copy replaces two responses. Copy was run once against a
  real write that 0.1.0 had held as `key_expired`.
