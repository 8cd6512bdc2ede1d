# `backup run` exits if its token is renewed late

An independent tester (a model) found it. The token file was 3 s late, or empty for a moment. `export --follow` had the same fault.

## Cause

The file was read once for each request, and a second 401 or an unreadable file was permanent.

## Fix

A continuous command that has a token file, and has been authenticated before, waits for a new token as it does for the cluster.

## Test

`ExportCommandTest.followingRunWaitsForTheRenewalOfItsToken`

## Cost

A token that is never renewed now shows in the log and as a growing lag, not as an exit.
