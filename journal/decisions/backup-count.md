# One backup against either of two

## Problem

An update must be on two hosts before it is acknowledged. One backup is the cheapest way. But after any owner fails, its
partitions cannot commit until a new backup has received a snapshot. With two backups, of which either may acknowledge,
the remaining replicas continue at once.

## Measurement

Commit 78b12fd has the one-backup design, and e49b710 has either of two. `./stategrid run scenarios/medium-faults.yaml`
ran alternately on a 32-core virtual machine. Cells list runs 1; 2; 3. No run had a violation. CPU wait is the time for
which the virtual CPUs waited for the host's, in a run of about 82 s.

| | One backup | Either of two |
| --- | --- | --- |
| CPU wait, s | 120; 50; 70 | 195; 3; 0.5 |
| Updates/s, thousands | 354; 365; 372 | 350; 372; 374 |
| Local reads, % | 89.8; 91.3; 91.7 | 94.2; 97.2; 96.7 |
| Update p50, ms | 12.1; 7.9; 5.7 | 20.2; 6.1; 4.9 |
| Update p99 | Over 1% failed; the same; 2.5 s | 4.1 s; 302 ms; 340 ms |
| Updates not applied, thousands | 368; 228; 105 | 134; 12; 9 |
| Cores | 26.7; 26.2; 25.5 | 25.5; 26.4; 24.9 |
| Resident memory, GiB | 19.8; 20.7; 20.4 | 20.7; 21.3; 21.1 |
| Disk, GiB | 2.5; 2.3; 2.3 | 3.4; 3.6; 3.5 |
| Sent, GB | 19.5; 20.4; 21.1 | 22.6; 25.1; 25.9 |

The longest outage of any key, in ms:

| Fault | Unwritable, one | Unwritable, two | Unreadable, one | Unreadable, two |
| --- | --- | --- | --- | --- |
| 300 ms pause of the hot primary | 2,830; 2,230; 2,620 | 270; 300; 283 | 2,720; 2,160; 2,420 | 173; 299; 155 |
| Kill of its backup | 2,600; 1,750; 1,440 | 329; 152; 205 | 2,490; 1,480; 1,230 | 183; 101; 96 |
| Kill of the hot primary | 2,310; 2,140; 2,430 | 326; 158; 175 | 2,220; 2,040; 2,310 | 167; 83; 92 |
| Isolation of its host | 3,790; 3,270; 3,100 | 244; 147; 204 | 3,680; 3,150; 2,990 | 161; 72; 96 |
| Kill of its host | 3,070; 3,690; 3,230 | 4,710; 329; 230 | 2,930; 3,600; 3,120 | 4,580; 89; 54 |
| Kill of the coordinator's host | 2,050; 4,220; 1,130 | 1,410; 251; 218 | 1,930; 4,120; 1,020 | 1,260; 101; 147 |
| Graceful leave | 507; 463; 849 | 780; 199; 271 | 190; 85; 806 | 93; 118; 132 |

The time until the backups are restored, in ms:

| Fault | One | Two |
| --- | --- | --- |
| 300 ms pause of the hot primary | 2,740; 2,140; 2,440 | 769; 736; 809 |
| Kill of its backup | 2,500; 1,540; 1,240 | 4,860; 3,440; 2,890 |
| Kill of the hot primary | 2,220; 2,040; 2,320 | 58; 4,030; 3,250 |
| Isolation of its host | 3,730; 3,190; 3,020 | 21,100; 3,630; 3,180 |
| Kill of its host | 2,950; 3,600; 3,120 | 16,100; 4,370; 3,600 |
| Kill of the coordinator's host | 1,900; 4,120; 1,050 | 8,140; 4,530; 5,200 |
| Graceful leave | 552; 95; 1,390 | 146; 55; 622 |

## Decision

Either of two is kept. With one backup, the outage after a failure lasts until the backups are restored, about ten times
longer. The second backup costs 50% more disk, 23% more traffic and 3% more memory.

Other tenants disturbed all three one-backup runs and only one of the others, which exaggerates the difference. In that
most disturbed run, either of two still had outages of at most 329 ms after the first four faults, but 4.7 s and 1.4 s
after the host kills, which came while the backups were not yet restored.
