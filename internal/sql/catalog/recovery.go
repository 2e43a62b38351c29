package catalog

// recoveryIndexIDGap exceeds the index IDs that the commits which a forced recovery loses can have allocated.
const recoveryIndexIDGap = 1 << 20

// CountersKey is the key of the record that SkipLostIndexIDs changes.
var CountersKey = MakeRecordKey(countersOID)

// SkipLostIndexIDs returns the record of the allocation counters after a forced recovery of the database's home range. Other
// ranges can hold rows under the IDs that follow those in record, which may be empty.
func SkipLostIndexIDs(record []byte) ([]byte, error) {
	stored := initialCounters
	if len(record) > 0 {
		decoder := Empty.newDecoder(string(record))
		stored.code(&decoder)
		if err := decoder.finish(countersOID); err != nil {
			return nil, err
		}
	}
	stored.nextIndexID += recoveryIndexIDGap
	stored.recoveryCount++
	return []byte(encodeRecord(recordCounters, stored.code)), nil
}

// RecordRecoveries reports whether a forced recovery has happened since the creation of table, or since the last call for it.
func (c *Catalog) RecordRecoveries(table *Table) bool {
	isRecovered := table.recoveryCount != c.counters.recoveryCount
	table.recoveryCount = c.counters.recoveryCount
	return isRecovered
}

// NewTable returns a relation without columns, of which no earlier recovery can have lost one.
func (c *Catalog) NewTable(header Header, kind TableKind) *Table {
	return &Table{Header: header, Kind: kind, recoveryCount: c.counters.recoveryCount}
}

// GetSortOrderOffset returns the fraction of a step by which a new enum label precedes its regular sort order. Each recovery
// raises it, because rows can hold the sort orders of lost labels. The index IDs suffice for 2^12 recoveries, so it stays below 2^-12.
func (c *Catalog) GetSortOrderOffset() float64 { return float64(c.counters.recoveryCount) / (1 << 24) }
