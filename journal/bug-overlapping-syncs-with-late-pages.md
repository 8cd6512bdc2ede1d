# Overlapping Java syncs never finish if every page is late

An independent tester (a model) called `sync` every second on a link with a round trip of 1.6 s, while the team changed. The data arrived, but every sync timed out.
It was a regression of the [confirmation of late pages](bug-frozen-node-completes-page.md#late-pages-in-the-clients), in no release.

A late page did not make its team current if another sync had started since its request. It now does so for the syncs that started before that request.
`LatePageTest.latePageCompletesOnlyTheSyncsBeforeItsRequest` shows it.
