# U3: the console said that a copied write was discarded and not in the chart

An independent tester (a model) found it. One reviewer copied a held order. A second one, and every later reader under **Discarded**, was told that it was not in the chart.

- **Cause.** Since [a copied write stays readable](bug-copied-write-is-unreadable.md), it is stored as discarded, and its review had no member that told the two apart.
- **Fix.** The review of a discarded write has `isCopied`, which `held show` prints too. The console says who copied it, and that a purge leaves the copy in the chart.
  The listing does not read the patient, so its rows say "Discarded or copied".
- **Test.** `web/test/review.test.js`, "says that a colleague has copied a write into the chart…".
- **Cost.** The review of a discarded write can load one more page of keys.
