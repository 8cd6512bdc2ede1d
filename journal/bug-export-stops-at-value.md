# T102: one value stops `epochsync export` for good

An independent tester (a model) found it. The value had a lone surrogate, or 60,000 characters, in a nested member's name.

## Cause

The command skipped values with Jackson's UTF-8 parser and its default limits, which are stricter than the server's.

## Fix

It skips them with a parser that has no limits, in a copy without escaped surrogates. Parsing characters instead of bytes was not enough: that parser refuses them too. The lines are still copied from the response.

## Test

`ExportCommandTest.writesEachValueUnchanged`

## Cost

Not measured.
