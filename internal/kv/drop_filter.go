package kv

import "github.com/baltra/baltradb/internal/keys"

// DropFilter returns those of drops that the catalog in catalogPairs, the pairs of keys.CatalogSpan, neither uses nor can
// allocate. Storage formats 1 and 2 could commit the drops of a schema change without its catalog records.
type DropFilter func(catalogPairs []Pair, drops []keys.Span) ([]keys.Span, error)
