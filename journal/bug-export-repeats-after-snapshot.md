# T104: access changes and purges during the export's snapshot repeat and go backwards

An independent tester (a model) found it. Assignment epochs in the file were 3, 2, 3.

## Cause

A snapshot has the current directory entries and purges, and the changes start where the snapshot did. Only patients' own events have sequence numbers by which to drop repeats.

## Fix

After each such page, `SnapshotFilter` reads the stream's changes so far, and leaves out the entries that they include.

## Rejected

Leaving them out on the server: consumers need each `patient_access` of the snapshot to find the patients that moved.

## Test

`ExportCommandTest.writesWhatChangedDuringTheSnapshotOnceAndInOrder`

## Cost

The command reads the changes during a snapshot twice, and sends one more request for each page of directory entries. Not measured.
