package history

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
)

const formatVersion = 1

// fileHeader is the first line of a history file.
type fileHeader struct {
	FormatVersion  int `json:"format_version"`
	OperationCount int `json:"operation_count"`
	Header
}

// Write writes the history as gzipped JSON lines: the header, then one line per operation.
func (h *History) Write(output io.Writer) error {
	compressor := gzip.NewWriter(output)
	encoder := json.NewEncoder(compressor)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(fileHeader{formatVersion, len(h.Operations), h.Header}); err != nil {
		return err
	}
	for _, operation := range h.Operations {
		if err := encoder.Encode(operation); err != nil {
			return err
		}
	}
	return compressor.Close()
}

// Read reads what History.Write wrote.
func Read(input io.Reader) (*History, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, fmt.Errorf("not a history file: %w", err)
	}
	decoder := json.NewDecoder(decompressor)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("not a history file: %w", err)
	}
	if header.FormatVersion != formatVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", header.FormatVersion, formatVersion)
	}
	result := &History{Header: header.Header}
	for index := range header.OperationCount {
		operation := new(Operation)
		if err := decoder.Decode(operation); err != nil {
			return nil, fmt.Errorf("operation %d of %d: %w", index+1, header.OperationCount, err)
		}
		result.Operations = append(result.Operations, operation)
	}
	return result, nil
}
