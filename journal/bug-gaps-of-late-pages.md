# Gaps and regressions of the confirmation of late pages

An independent tester (a model) found these in the first version of [that rule](bug-frozen-node-completes-page.md#late-pages-in-the-clients), with both clients. None was in a release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A cut-off node confirmed a page after the revoke. | It lacked the newest cursor key, and answered 401 from its own state. | A pull without a token also waits for the controller's keys, so it gets 503. | `pages_for_late_page_rule` |
| By reading: a restore that loses the key gives the same 401. | 401 also means "invalid cursor". | A page is discarded if its confirmation names another history. | `LatePageTest`, `late-pages.test.js` |
| A purged patient stayed visible on a tablet that went offline after a late page. | The resync of the team, which replaces its removals, waited with the page's data. | For the libraries it has a page of its own, which is never late. | `pages_for_late_page_rule` |
| After timed-out syncs, a catch-up with a round trip of 1.6 s took about 6 times as long. | Pages of 64 KiB grew only at the head, and each now took two round trips. | A single page that arrives within a quarter of the request timeout doubles the size. | `LatePageTest`, `late-pages.test.js` |
| Behind a gateway that answers a pull without a token with 400 or 302, a slow link stored no page. | Only 401 and 403 released the page. | Every lasting refusal does, which leaves such a tablet without the rule. | The same |

## Costs that remain

- A slow link needs a sync that lasts for one page and its confirmation, unless the client stays open until the next sync.
- A gateway that answers a pull without a token with 5xx, with a page of its own, or in a browser without CORS headers, keeps a slow link from storing pages.
- Each team can have one late page in memory.
- A cursor that names an unknown newer key costs a read of the controller, also without a token.
