package clusterconfig

import "github.com/baltra/baltradb/internal/kv"

// RecoveryKey is changed without the system range, which may be among the lost ones.
const RecoveryKey Key[RecoveryState] = "recovery"

// RecoveryState is what every node must know about the plans of `range recover`.
type RecoveryState struct {
	// Version is that of the last plan, and FinishedVersion that of the last one that has ended.
	Version, FinishedVersion kv.Version
	// LostNodeIDs are refused for good.
	LostNodeIDs []kv.NodeID
}

// MakeSettings returns an entry that supersedes those of all earlier plans, even of one that its survivors have missed.
func (s RecoveryState) MakeSettings() Settings {
	previous := Entry{Revision: uint64(s.Version)}
	if s.FinishedVersion == s.Version {
		previous.Revision++
	}
	return RecoveryKey.MakeChange(Settings{string(RecoveryKey): previous}, s)
}
