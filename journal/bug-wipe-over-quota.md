# `wipe` failed and hid nothing while the browser's quota was exceeded

Found by an independent tester (a model). It threw `QuotaExceededError`, and all patients stayed readable.

- **Cause.** Its transaction wrote the rows that outlive a wipe again, and Chromium then refuses any transaction that writes.
- **Fix.** It leaves those rows alone, so it only deletes. If the store still fails, `wipe` hides all teams before it throws, as the
  Java client does.
- **Tests.** `hiding.test.js`: "wipes a store that can only delete" and "hides all patients if the store fails during a wipe".
- **Cost.** None known.
