# T113: `restore declare` calls an open cluster closed

An independent tester (a model) found it. The name was that of an earlier restore.

## Cause

The command printed its message whatever the result.

## Fix

It reads the status afterwards, and exits with 1 if the cluster is open.

## Test

`AdminCommandTest.declarationOfAnOpenedRestoreFails`

## Cost

One more request.
