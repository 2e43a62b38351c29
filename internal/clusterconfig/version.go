package clusterconfig

import (
	"errors"
	"fmt"
)

// Version covers every stored format and every message between nodes. A binary always reads all formats up to LatestVersion,
// and writes those of a version only once Cache.IsActive allows it.
type Version uint32

const (
	// BaseVersion is that of a cluster without VersionsKey.
	BaseVersion Version = 4
	// MinPeerVersion is the version that a binary must support to run beside this one, whichever version is active.
	MinPeerVersion Version = 5
	// TaggedHeaderVersion stores database headers as tagged records.
	TaggedHeaderVersion Version = 5
	// CompactChangeVersion adds deltas and commit IDs to the change log, and shifts to a record's undo.
	CompactChangeVersion Version = 5
	// ManifestRegistryVersion adds the registry of manifest logs to the backup.
	ManifestRegistryVersion Version = 6
	// RecoveryFenceVersion records a recovery's lost nodes in the backup store, and adds uncommitted and corrupt sources to its plan.
	RecoveryFenceVersion Version = 6
	// SerialAdmissionVersion adds message.ShapeStatistics.SerialBlockCount to a stored lock table.
	SerialAdmissionVersion Version = 6
	// EntryListVersion adds catalog.Index.EntryListID.
	EntryListVersion Version = 6
	// EarlyAnnouncementVersion lets a query node announce itself before it has an ID.
	EarlyAnnouncementVersion Version = 6
	// LateRequestVersion adds tokens to message.SetSequence, CreateSnapshot and BeginLoad, and an ID to message.AdvanceSequence.
	LateRequestVersion Version = 6
	// SpeculativeLockVersion adds message.Locker.IsSpeculative.
	SpeculativeLockVersion Version = 6
	// SizedDeletionVersion adds the size of the deleted value to a command's deletions.
	SizedDeletionVersion Version = 6
	// ImageJournalVersion adds the journals of long base images to the backup store.
	ImageJournalVersion Version = 6
	// RequiredUploadVersion adds message.AwaitBackup.IsRequired.
	RequiredUploadVersion Version = 6
	// SuccessorVersion adds the procedure that lists a node's replaced peers.
	SuccessorVersion Version = 6
	// StorageReservationVersion adds message.SizeLimitReserved, message.SizeLimitRestored and message.LockOwner.ReservedSize.
	StorageReservationVersion Version = 6
	// TombstoneRecoveryVersion adds the forced recovery that precedes a tombstone to a backup store.
	TombstoneRecoveryVersion Version = 6
	// LockRequestAgeVersion adds message.LockOwner.TimeSinceRequest.
	LockRequestAgeVersion Version = 6
	// BacklogLimitVersion adds message.Response.IsOverBacklogLimit, and stores each large backlog of the backup with its database's usage.
	BacklogLimitVersion Version = 7
	// CollationVersion adds linguistic collations, catalog.IndexKey.Order and a database's default collation.
	CollationVersion Version = 7
	// HealthReportVersion adds the polls of query nodes by name servers.
	HealthReportVersion Version = 7
	// AlternateVoterVersion adds kv.ConfirmingVoter.Alternate.
	AlternateVoterVersion Version = 7
	// NodeReportVersion adds a storage node's headroom and delays to its heartbeats.
	NodeReportVersion Version = 7
	// ChangeFeedVersion adds message.ReadChanges.Follows.
	ChangeFeedVersion Version = 7
	// LatestVersion is the highest that this binary supports, and that of a new cluster.
	LatestVersion Version = 7
)

// Release names the binary. The Makefile sets it.
var Release = "unknown"

// ErrBinaryTooOld means that an upgrade has been finalized to a version above the binary's.
var ErrBinaryTooOld = errors.New("the binary is too old for this cluster")

// Versions is the state of an upgrade. Active <= Required, and neither decreases.
type Versions struct {
	// Required is the version that a binary must support to open a data directory or a connection.
	Required Version
	// Active reaches Required once every storage node has stored that, so that no older binary can receive the new formats.
	Active Version
}

// VersionsKey is written at a cluster's initialization and by the finalization of an upgrade.
const VersionsKey Key[Versions] = "versions"

// GetVersions returns the state of the upgrade.
func (s Settings) GetVersions() Versions {
	versions := VersionsKey.Get(s)
	return Versions{Required: max(versions.Required, BaseVersion), Active: max(versions.Active, BaseVersion)}
}

// AutoscalingKey is set at the initialization of a cluster whose default budget autoscales. Older clusters keep a hard ceiling.
const AutoscalingKey Key[bool] = "autoscaling"

// MakeInitialSettings returns the settings of a cluster that starts at version.
func MakeInitialSettings(version Version) Settings {
	return VersionsKey.MakeChange(nil, Versions{Required: version, Active: version}).Merge(AutoscalingKey.MakeChange(nil, version >= TaggedHeaderVersion))
}

// CheckSupport fails with ErrBinaryTooOld if maxVersion is below requiredVersion.
func CheckSupport(maxVersion, requiredVersion Version) error {
	if maxVersion < requiredVersion {
		return fmt.Errorf("%w: it supports cluster versions up to %d, but version %d is required", ErrBinaryTooOld, maxVersion, requiredVersion)
	}
	return nil
}
