package types

import (
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/textsearch"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// NewTSVector returns a tsvector.
func NewTSVector(vector textsearch.Vector) Datum { return NewBytes(vector.Encode()) }

// GetTSVector returns a copy of the value passed to NewTSVector.
func (d Datum) GetTSVector() textsearch.Vector { return textsearch.DecodeVector(d.GetText()) }

// NewTSQuery returns a tsquery.
func NewTSQuery(query *textsearch.Query) Datum { return NewBytes(query.Encode()) }

// GetTSQuery returns the value passed to NewTSQuery.
func (d Datum) GetTSQuery() *textsearch.Query {
	query, _ := textsearch.DecodeQuery(d.GetText()) // NewTSQuery has encoded it.
	return query
}

func (t *Type) parseTextSearch(text string) (Datum, error) {
	if t.Family == FamilyTSVector {
		vector, err := textsearch.ParseVector(text)
		return NewTSVector(vector), err
	}
	query, err := textsearch.ParseQuery(text)
	return NewTSQuery(query), err
}

func (t *Type) parseBinaryTextSearch(data string) (result Datum, err error) {
	if t.Family == FamilyTSVector {
		var vector textsearch.Vector
		vector, err = textsearch.ParseBinaryVector(data)
		result = NewTSVector(vector)
	} else {
		var query *textsearch.Query
		if query, err = textsearch.DecodeQuery(data); err == nil {
			result = NewTSQuery(query)
		}
	}
	if err != nil {
		return Null, err
	}
	return result, CheckEncoding(t.FormatText(nil, result))
}

// getTextSearchKey returns bytes that order as the value does.
func (t *Type) getTextSearchKey(d Datum) string {
	if t.Family == FamilyTSVector {
		return NewBytes(d.GetTSVector().GetSortKey()).GetText()
	}
	return NewBytes(d.GetTSQuery().GetSortKey()).GetText()
}

func (t *Type) compareTextSearch(a, b Datum) int {
	return strings.Compare(t.getTextSearchKey(a), t.getTextSearchKey(b))
}

// configurationNames is the input and output of regconfig, which does not depend on the database.
type configurationNames struct{}

func (configurationNames) ResolveObjectName(_ *Type, name string) (OID, error) {
	configuration, err := textsearch.ResolveConfiguration(name)
	if err != nil {
		return 0, err
	}
	return configuration.OID, nil
}

func (configurationNames) FormatObjectName(_ *Type, oid OID) (string, bool) {
	if configuration := textsearch.FindConfiguration(oid); configuration != nil {
		return configuration.Name, true
	}
	return "", false
}

// dictionaryNames is the input and output of regdictionary, which has the one value that unaccent takes.
type dictionaryNames struct{}

const unaccentDictionary, unaccentDictionaryOID = "unaccent", 14910

func (dictionaryNames) ResolveObjectName(_ *Type, name string) (OID, error) {
	if name[strings.LastIndexByte(name, '.')+1:] != unaccentDictionary {
		return 0, sqlstate.Unsupportedf(`text search dictionary "%s"`, name)
	}
	return unaccentDictionaryOID, nil
}

func (dictionaryNames) FormatObjectName(_ *Type, oid OID) (string, bool) {
	return unaccentDictionary, oid == unaccentDictionaryOID
}

// getObjectNames returns the input and output of the reg* type t, or nil.
func (t *Type) getObjectNames(settings *Settings) ObjectNames {
	switch t.OID {
	case RegConfig.OID:
		return configurationNames{}
	case RegDictionary.OID:
		return dictionaryNames{}
	}
	return settings.Names
}
