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
	return []byte(encodeRecord(recordCounters, stored.code)), nil
}
