package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// makeNotificationKey returns a cluster key below every row of the database, which therefore stays in the home range.
func makeNotificationKey(dataPrefix []byte, serial uint64) []byte {
	prefixLength := len(dataPrefix) - keys.IncarnationLength
	return binary.BigEndian.AppendUint64(slices.Concat(dataPrefix[:prefixLength], []byte{0}, dataPrefix[prefixLength:]), serial)
}

// LogNotifications stores one record of the notification log, which expires with the epoch of version.
func (w *Writer) LogNotifications(serial uint64, record []byte, version kv.Version) {
	w.storedKey = keys.MakeHistorySpace(keys.NotificationHistory, getEpoch(version)).AppendKey(w.storedKey[:0], makeNotificationKey(w.dataPrefix, serial))
	w.setStoredKey(&w.historyBatch, record)
}

// ReadNotifications returns at least one of the consecutive records from firstSerial to maxSerial, and the serial of the last. It returns
// message.StatusTooOld if firstSerial has expired.
func (r *Reader) ReadNotifications(firstSerial, maxSerial uint64) (records []message.NotificationRecord, lastSerial uint64, err error) {
	// The serials show whether an epoch is missing.
	r.epochs, _ = r.changes.AppendEpochsAfter(r.epochs[:0], 0)
	lastSerial, size := firstSerial-1, 0
	span := keys.Span{Start: makeNotificationKey(r.dataPrefix, firstSerial), End: makeNotificationKey(r.dataPrefix, maxSerial+1)}
	for _, epoch := range slices.Backward(r.epochs) {
		r.Cost += admission.SeekCost
		err := IterateSpace(r.history.engine, keys.MakeHistorySpace(keys.NotificationHistory, epoch), span, func(clusterKey, value []byte) (bool, error) {
			// A two-phase commit can log in an earlier epoch than its predecessor.
			if !bytes.Equal(clusterKey, makeNotificationKey(r.dataPrefix, lastSerial+1)) {
				return false, nil
			}
			r.Cost += admission.ScannedRowCost + admission.ReadByteCost*admission.Cost(len(value))
			records, lastSerial = append(records, message.NotificationRecord{Data: bytes.Clone(value)}), lastSerial+1
			size += len(clusterKey) + len(value)
			return size < invariants.VaryValue("NotificationPageSize", message.NotificationPageSize, 64), nil
		})
		if err != nil || lastSerial >= firstSerial {
			return records, lastSerial, err
		}
	}
	return nil, 0, message.StatusTooOld
}
