package pgimport

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// A State is the progress of one job.
type State string

// The states, in order. Each is durable before the step that it announces.
const (
	// StateFreezing precedes the change of the source's settings. No database of the name belongs to the import.
	StateFreezing State = "freezing"
	// StateCreating precedes the creation of the target, whose name was free.
	StateCreating State = "creating"
	// StateLoading records the ID of the target before any row is written.
	StateLoading State = "loading"
	// StateVerified precedes the end of the target's suspension.
	StateVerified State = "verified"
	StateImported State = "imported"
	// StateFailed says that no database of the name belongs to the import.
	StateFailed State = "failed"
)

// A Record is one line of the state file. The last one of a name is current.
type Record struct {
	Name          string       `json:"name"`
	State         State        `json:"state,omitempty"`
	Source        string       `json:"source"`
	ID            string       `json:"id,omitempty"`
	ConnectionURI string       `json:"connection_uri,omitempty"`
	TableCount    int          `json:"table_count"`
	RowCount      int64        `json:"row_count"`
	Collation     string       `json:"collation,omitempty"`
	Differences   []Difference `json:"differences,omitempty"`
	// SourceFingerprint identifies the state of the source that was copied.
	SourceFingerprint string `json:"source_fingerprint,omitempty"`
	// FrozenDatabase is the quoted name of the source, if the import has made it read-only.
	FrozenDatabase string `json:"frozen_database,omitempty"`
}

// A StateFile is the write-ahead log of an import. It proves which databases the import has created and may therefore
// delete. It is safe for concurrent use, and one process locks it at a time.
type StateFile struct {
	file    *os.File
	mutex   sync.Mutex
	records map[string]Record
	// writeError is permanent, because a partial line must remain the last one.
	writeError error
}

// OpenStateFile opens or creates the file at path, and drops a final record that a crash has truncated.
func OpenStateFile(path string) (*StateFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	state := &StateFile{file: file, records: map[string]Record{}}
	if err := state.loadRecords(); err != nil {
		file.Close()
		return nil, fmt.Errorf("state file %s: %w", path, err)
	}
	return state, nil
}

func (s *StateFile) loadRecords() error {
	if err := unix.Flock(int(s.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return errors.New("another import has locked it")
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(s.file)
	if err != nil {
		return err
	}
	const recordPrefix = `{"name":"`
	validSize, lineNumber := 0, 0
	for line := range bytes.Lines(content) {
		lineNumber++
		isComplete := bytes.HasSuffix(line, []byte("\n"))
		if !isComplete && bytes.HasPrefix([]byte(recordPrefix), line[:min(len(line), len(recordPrefix))]) {
			break
		}
		var record Record
		if !isComplete || json.Unmarshal(line, &record) != nil || record.State == "" {
			return fmt.Errorf("line %d is not a record of an import", lineNumber)
		}
		s.records[record.Name], validSize = record, validSize+len(line)
	}
	directory, err := os.Open(filepath.Dir(s.file.Name()))
	if err != nil {
		return err
	}
	defer directory.Close()
	return errors.Join(s.file.Truncate(int64(validSize)), directory.Sync())
}

// Close releases the lock.
func (s *StateFile) Close() error { return s.file.Close() }

func (s *StateFile) getRecord(name string) Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.records[name]
}

// listRecords returns the current records for which isListed holds.
func (s *StateFile) listRecords(isListed func(Record) bool) (records []Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range s.records {
		if isListed(record) {
			records = append(records, record)
		}
	}
	return records
}

// saveState sets the state of record, and returns once the record is durable.
func (s *StateFile) saveState(record *Record, state State) error {
	record.State = state
	s.mutex.Lock()
	if s.writeError == nil {
		encoder := json.NewEncoder(s.file)
		encoder.SetEscapeHTML(false)
		s.writeError = encoder.Encode(record)
	}
	err := s.writeError
	if err == nil {
		s.records[record.Name] = *record
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return s.file.Sync()
}
