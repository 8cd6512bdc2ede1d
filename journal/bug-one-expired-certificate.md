# T101: one node's expired certificate fails the commands

An independent tester (a model) found it. A new `backup run` and `admin` commands exited with 1, although two nodes were usable.

## Cause

`AdminClient` treated any certificate failure as permanent.

## Fix

It is permanent only when every configured URL has had one. Otherwise the call goes to the next node.

## Test

`cases/recovery/backup_with_one_expired_certificate`

## Cost

With a wrong authority and a stopped node, the error comes after the timeout instead of at once.
