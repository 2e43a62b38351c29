// Package clusterconfig holds the settings that all nodes of a cluster share, and the cluster version among them. The system
// range orders their changes, and every node keeps a copy, so that reading one never waits.
package clusterconfig

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
)

// Entry is one setting's value.
type Entry struct {
	// Revision is the number of the setting's changes.
	Revision uint64
	Value    json.RawMessage
}

// Compare orders the entries of one setting. Values differ at one revision only after a recovery of the system range.
func (e Entry) Compare(other Entry) int {
	return cmp.Or(cmp.Compare(e.Revision, other.Revision), bytes.Compare(e.Value, other.Value))
}

// Settings is immutable, and keyed by name. A node stores and passes on the settings of later releases too.
type Settings map[string]Entry

// Covers reports whether no entry of other is newer than that of s.
func (s Settings) Covers(other Settings) bool {
	for name, entry := range other {
		if entry.Compare(s[name]) > 0 {
			return false
		}
	}
	return true
}

// Merge returns the newer entry of each setting.
func (s Settings) Merge(other Settings) Settings {
	merged := Settings{}
	maps.Copy(merged, s)
	for name, entry := range other {
		if entry.Compare(s[name]) > 0 {
			merged[name] = entry
		}
	}
	return merged
}

// Key is the name of a setting whose value is stored as JSON.
type Key[Value any] string

// Get returns the zero Value if the setting has never been set.
func (k Key[Value]) Get(settings Settings) (value Value) {
	if entry, isSet := settings[string(k)]; isSet {
		if err := json.Unmarshal(entry.Value, &value); err != nil {
			panic(fmt.Errorf("setting %q with value %s does not have type %T: %w", k, entry.Value, value, err))
		}
	}
	return value
}

// MakeChange returns only the entry that follows the one in settings.
func (k Key[Value]) MakeChange(settings Settings, value Value) Settings {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Errorf("type %T of setting %q has no JSON encoding: %w", value, k, err))
	}
	return Settings{string(k): {Revision: settings[string(k)].Revision + 1, Value: encoded}}
}
