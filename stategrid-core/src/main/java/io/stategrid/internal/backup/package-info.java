/**
 * Online backups, and their restore into a new cluster. See journal/decisions/online-backup.md.
 *
 * <pre>
 * primary -> LogFollower -> PartitionExport -> BackupWriter -> files
 * files -> BackupReader -> Restorer -> RestoreSteps, as ordinary updates -> new primaries
 * </pre>
 */
@NullMarked
package io.stategrid.internal.backup;

import org.jspecify.annotations.NullMarked;
