package catalog

import "github.com/baltra/baltradb/internal/kv"

// DecodeRoleName returns the name in the stored record of a role, and the empty string for any other record.
func DecodeRoleName(stored kv.Pair) (string, error) {
	if getStoredKind(string(stored.Value[:min(len(stored.Value), recordHeaderSize)])) != recordRole {
		return "", nil
	}
	records, err := ReadRecords([]kv.Pair{stored})
	if err != nil {
		return "", err
	}
	decoded, err := Empty.decodeEntry(records[0].OID, records[0].Value)
	if err != nil {
		return "", err
	}
	return decoded.object.GetHeader().Name, nil
}
