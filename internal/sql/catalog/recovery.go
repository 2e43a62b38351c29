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
	stored.recoveryIndexID = stored.nextIndexID
	return []byte(encodeRecord(recordCounters, stored.code)), nil
}

// MayHaveLostColumns reports whether the rows of table can hold values under the column IDs that follow its last one.
func (c *Catalog) MayHaveLostColumns(table *Table) bool {
	return table.Primary != nil && table.Primary.ID < c.counters.recoveryIndexID
}

// GetSortOrderOffset returns the fraction of a step by which a new enum label precedes its regular sort order. Each recovery
// raises it, because rows can hold the sort orders of lost labels. It is zero without a recovery, and always below 2^-12.
func (c *Catalog) GetSortOrderOffset() float64 {
	return float64(c.counters.recoveryIndexID/recoveryIndexIDGap) / (1 << 24)
}
