# T57: large responses and parsed requests stopped a node

Found by an independent tester (a model). It took a batch of 3,000 refused releases, a push with 800,000 conflicts, status calls with a
million record IDs, or an import with a million unknown teams.

**Cause.** Each built objects or text many times the size of its request, outside every budget.

**Fix.** A batch encodes each response at once, and beyond 4 MiB keeps only the status, code and detail of a refusal. Conflicts share their
record ID, and beyond 50,000 in a response they name only records. A status query keeps its record IDs in one string, also between nodes. An
import synchronizes the team cache once, instead of asking for each team.

**Test.** `BatchTest.refusalsLoseTheirListsOnceTheResponseIsLarge`, `PushFormatTest.conflictsBeyondTheLimitNameOnlyTheirRecords`,
`AdminCallTest.importReportsEachLineWhateverTheNumberOfUnknownTeams`, and `cases/memory/request_parse_memory`. The cases
`batch_of_refused_releases` and `push_conflict_list_memory` showed the other two.

**Cost.** The two limits above, which the API states.
