# T93: the repeated purge of a lost patient has no pending devices (open)

An independent tester (a model) found it. A tablet had admitted the patient after the backup, and still had it.

## Cause

The purge reserves the unknown patient without teams, and only a purge's teams are searched for devices.

## Not fixed

No fix was built yet. The cautious answer is every store of every team that has not synced since the restore. After a restore from a backup, the access epoch shows that. After one
from copies of disks, nothing in the registry does. The answer can also have every tablet of the fleet, and the status is not paged.

## Test

`cases/recovery/pending_devices_of_lost_patient`, which is expected to fail
