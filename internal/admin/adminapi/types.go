// Package adminapi holds the JSON documents of the admin API, and its Go client.
package adminapi

import (
	"encoding/json"
	"fmt"
	"math/big"
)

// The roles of a node.
const (
	StorageRole = "storage"
	QueryRole   = "query"
)

// Budget is the ceiling on a database's consumption.
type Budget struct {
	RUPerSecond  int64 `json:"ru_per_second" doc:"Sustained rate of request units."`
	BurstRU      int64 `json:"burst_ru" doc:"Capacity of the token bucket."`
	StorageBytes int64 `json:"storage_bytes" doc:"Logical size of rows and indexes."`

	MaxRUPerSecond    int64 `json:"max_ru_per_second" doc:"Rate up to which cheap statements may use spare capacity; 0 for a hard ceiling."`
	AutoscaleRUPerDay int64 `json:"autoscale_ru_per_day" doc:"Request units above ru_per_second in 24 hours; 0 for a hard ceiling."`
}

// BudgetUpdate is a Budget whose nil fields keep their current or default values.
type BudgetUpdate struct {
	RUPerSecond  *int64 `json:"ru_per_second,omitempty" doc:"Initial default 1000."`
	BurstRU      *int64 `json:"burst_ru,omitempty" doc:"Initial default 100000."`
	StorageBytes *int64 `json:"storage_bytes,omitempty" doc:"Initial default 1073741824."`

	MaxRUPerSecond    *int64 `json:"max_ru_per_second,omitempty" doc:"Initial default 200000. Becomes 0 if ru_per_second or burst_ru is set without this or autoscale_ru_per_day."`
	AutoscaleRUPerDay *int64 `json:"autoscale_ru_per_day,omitempty" doc:"Initial default 500000000. Becomes 0 as max_ru_per_second does."`
}

// UnmarshalJSON accepts every notation of an integer, such as 1e9 and 5000.0, as JSON Schema does.
func (u *BudgetUpdate) UnmarshalJSON(text []byte) error {
	var numbers map[string]*float64
	if err := json.Unmarshal(text, &numbers); err != nil {
		return err
	}
	for name, field := range map[string]**int64{
		"ru_per_second": &u.RUPerSecond, "burst_ru": &u.BurstRU, "storage_bytes": &u.StorageBytes,
		"max_ru_per_second": &u.MaxRUPerSecond, "autoscale_ru_per_day": &u.AutoscaleRUPerDay,
	} {
		if number := numbers[name]; number != nil {
			value, accuracy := big.NewFloat(*number).Int64()
			if accuracy != big.Exact {
				return fmt.Errorf("%s is %v, expected a 64-bit integer", name, *number)
			}
			*field = &value
		}
	}
	return nil
}

// DatabaseSettings holds the changeable properties of a database.
type DatabaseSettings struct {
	Password         *string       `json:"password,omitempty" doc:"Generated if absent at creation."`
	Budget           *BudgetUpdate `json:"budget,omitempty"`
	ReadOnlyPassword *string       `json:"read_only_password,omitempty" doc:"A second password, whose sessions cannot write. The empty string deletes it."`
	Suspended        *bool         `json:"suspended,omitempty" doc:"Ends open sessions and refuses new ones."`
	DeleteProtection *bool         `json:"delete_protection,omitempty"`
}

// CreateDatabaseRequest is the body of POST /v1/databases.
type CreateDatabaseRequest struct {
	Name string `json:"name" doc:"Matches [a-z0-9_][a-z0-9_-]{0,62}."`
	DatabaseSettings
	Source *Source `json:"source,omitempty" doc:"The database to copy."`
	// Collation is immutable, so a copy has that of its source.
	Collation string `json:"collation,omitempty" doc:"The default collation of an empty database: C.UTF-8, which is the default, en_US.UTF-8, or ICU's en-US."`
}

// CreatedDatabase is a new database with its credentials, which no later request returns.
type CreatedDatabase struct {
	Name          string `json:"name"`
	ID            string `json:"id"`
	Password      string `json:"password"`
	ConnectionURI string `json:"connection_uri"`
	Budget        Budget `json:"budget"`
}

// Usage is what a database has consumed since its creation.
type Usage struct {
	RequestUnits      int64 `json:"request_units"`
	StorageBytes      int64 `json:"storage_bytes"`
	ThrottledRequests int64 `json:"throttled_requests"`
}

// Database describes a database.
type Database struct {
	Name                string `json:"name"`
	ID                  string `json:"id" doc:"Differs between databases that had the same name."`
	Budget              Budget `json:"budget"`
	Usage               Usage  `json:"usage"`
	Suspended           bool   `json:"suspended"`
	DeleteProtection    bool   `json:"delete_protection"`
	HasReadOnlyPassword bool   `json:"has_read_only_password"`
	AffinityPort        int    `json:"affinity_port,omitempty" doc:"The port of the connection URI; absent without --affinity-ports."`
}

// DatabasePage is one page of the list of databases.
type DatabasePage struct {
	Databases []Database `json:"databases" nullable:"false"`
	Next      string     `json:"next,omitempty" doc:"The after parameter of the next page; absent on the last page."`
}

// Range describes a replicated range.
type Range struct {
	RangeID        uint64   `json:"range_id"`
	LeaderNodeID   uint64   `json:"leader_node_id" doc:"0 while the range has no leader."`
	Fenced         bool     `json:"fenced,omitempty" doc:"The range is unavailable until a recovery has finished."`
	ReplicaNodeIDs []uint64 `json:"replica_node_ids" nullable:"false"`
	SizeBytes      int64    `json:"size_bytes"`
	DatabaseCount  int64    `json:"database_count"`
}

// RangePage is one page of a list of ranges.
type RangePage struct {
	Ranges []Range `json:"ranges" nullable:"false"`
	Next   string  `json:"next,omitempty" doc:"The after parameter of the next page; absent on the last page."`
}

// Status summarizes the cluster.
type Status struct {
	DatabaseCount             int64   `json:"database_count"`
	RangeCount                int     `json:"range_count"`
	UnderReplicatedRangeCount int     `json:"under_replicated_range_count"`
	UnavailableRangeCount     int     `json:"unavailable_range_count"`
	UnavailableDatabaseShare  float64 `json:"unavailable_database_share" doc:"From 0 to 1. It is an estimate for ranges of which no replica answers."`
	CorruptReplicaCount       int     `json:"corrupt_replica_count" doc:"Replicas that are quarantined, or have an unreadable block."`
}

// Node describes a member of the cluster.
type Node struct {
	NodeID        uint64 `json:"node_id"`
	Role          string `json:"role" enum:"storage,query"`
	Address       string `json:"address"`
	FailureDomain string `json:"failure_domain"`
	Live          bool   `json:"live"`
	Draining      bool   `json:"draining"`
	Degraded      bool   `json:"degraded" doc:"The node is slow, flapping or partly reachable."`
	ReplicaGroup  int    `json:"replica_group" doc:"From 1; 0 if the node is in no group or does not answer."`
	ReplicaCount  int    `json:"replica_count"`
	LeaderCount   int    `json:"leader_count"`
}

// NodeList holds all nodes.
type NodeList struct {
	Nodes []Node `json:"nodes" nullable:"false"`
}

// MaxLocateNameCount bounds the names of a LocateRequest.
const MaxLocateNameCount = 10_000

// LocateRequest names databases, which need not exist.
type LocateRequest struct {
	Names []string `json:"names" maxItems:"10000" nullable:"false"`
}

// Location is where a database is, or would be if it existed.
type Location struct {
	Name    string `json:"name"`
	RangeID uint64 `json:"range_id" doc:"The home range."`
	Key     string `json:"key" doc:"In hexadecimal; it sorts as the databases do."`
}

// LocationList holds one Location for each name of a LocateRequest.
type LocationList struct {
	Locations []Location `json:"locations" nullable:"false"`
}

// TransferRequest names the new leader of a database's home range.
type TransferRequest struct {
	NodeID uint64 `json:"node_id"`
}

// Inconsistency is a difference between the replicas of a range.
type Inconsistency struct {
	RangeID uint64 `json:"range_id"`
	Detail  string `json:"detail"`
}

// ConsistencyReport is the result of comparing the replicas of every range.
type ConsistencyReport struct {
	Inconsistencies []Inconsistency `json:"inconsistencies" nullable:"false"`
}

// IndexReport describes each index of a database that differs from its table.
type IndexReport struct {
	Inconsistencies []string `json:"inconsistencies" nullable:"false"`
}

// HotDatabase is a busy database with its recent load.
type HotDatabase struct {
	Name        string  `json:"name"`
	RUPerSecond float64 `json:"ru_per_second"`
}

// HotDatabaseList holds the busiest databases, the busiest first.
type HotDatabaseList struct {
	Databases []HotDatabase `json:"databases" nullable:"false"`
}

// Statement is the usage of one statement text.
type Statement struct {
	Text           string  `json:"text"`
	ExecutionCount int64   `json:"execution_count"`
	RequestUnits   float64 `json:"request_units"`
}

// StatementList holds a database's most expensive recent statements, the most expensive first.
type StatementList struct {
	Statements []Statement `json:"statements" nullable:"false"`
}
