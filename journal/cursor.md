# The cursor

## Problem

One team-wide epoch in a cursor turns a reassignment wave into 40,000 full resyncs of 27 MB each, ten times the
mean backlog of 2.7 MB. Numbers assigned before commit let a slow commit land behind a cursor.

## Choice

Separate stamps, each with its own remedy, all assigned when a committed entry is applied. docs/internals/protocol.md has the table.

## Gained patients are not feed entries

The first design put an `Admit` entry with the patient's whole state into the feed. Working through the page
builder showed three costs:

- The wave's 20,000 states (13 KB each) would sit inside shared blocks, and every filter pass would decompress them.
- A record purge would have to rewrite states inside blocks as well as changes.
- States would reach a tablet on two paths, the feed and the resync scan, each with its own splitting into pages.

Now the feed holds only changes. The cursor has a **gain epoch** beside the access epoch, and a gained patient's state
is read when it is sent, by the code that resyncs use. Gains precede changes in a page, so a change never arrives
before its state. The price is that a tablet receives a gained patient's later changes although the state includes
them, and ignores them. This also removed one race: an old `Admit` can no longer overwrite a newer scanned state.

## Sharing states between resyncs

A cached state serves a reader if it includes every change before the offset at which that reader's feed continues.
If each resync starts at the current head, each write invalidates the state for the next reader. Resyncs of a team
with at least 256 patients therefore reuse a recent start offset, until four changes per patient have accumulated
behind it. The offset is never below the member's join offset or the horizon.

## Rejected

- *Per-device state on the server.* It would put a replicated write on every pull.
- *A Raft term as the timeline.* A cluster restored from old disks reuses terms. A random ID per leader does not repeat.
