package jsonb

import (
	"cmp"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/decimal"
)

// IsEmptyArray reports whether v is []. As a whole jsonb value, PostgreSQL sorts it below every scalar.
func (v Value) IsEmptyArray() bool { return v.GetKind() == KindArray && v.Len() == 0 }

// Compare orders two jsonb values.
func Compare(a, b Value) int {
	switch {
	case a.IsEmptyArray() && b.IsScalar():
		return -1
	case b.IsEmptyArray() && a.IsScalar():
		return 1
	}
	return compareNested(a, b)
}

func compareNested(a, b Value) int {
	switch kind := a.GetKind(); {
	case kind != b.GetKind():
		return cmp.Compare(kind, b.GetKind())
	case a == b:
		return 0
	case kind == KindNumber:
		return decimal.Compare(a.GetNumber(), b.GetNumber())
	case a.IsScalar():
		return strings.Compare(a.GetText(), b.GetText())
	}
	order := cmp.Compare(a.Len(), b.Len())
	for i := 0; order == 0 && i < a.readOffset(0); i++ {
		if a.GetKind() == KindObject && i%2 == 0 {
			order = cmp.Compare(a.getEntry(i), b.getEntry(i))
		} else {
			order = compareNested(a.getEntry(i), b.getEntry(i))
		}
	}
	return order
}

// Contains is the operator @>. Matching two arrays is quadratic, so it calls step for every comparison, and
// stops with step's error.
func Contains(container, part Value, step func() error) (bool, error) {
	if container.GetKind() == KindArray && part.IsScalar() {
		return containsElement(container, part, step)
	}
	return containsNested(container, part, step)
}

func containsNested(container, part Value, step func() error) (bool, error) {
	if err := step(); err != nil || container == "" || container.GetKind() != part.GetKind() {
		return false, err
	}
	if part.IsScalar() {
		return compareNested(container, part) == 0, nil
	}
	found, err := true, error(nil)
	for i := 0; found && i < part.Len(); i++ {
		if part.GetKind() == KindArray {
			found, err = containsElement(container, part.getEntry(i), step)
		} else {
			member := part.GetMemberAt(i)
			found, err = containsNested(container.GetMember(member.Key), member.Value, step)
		}
	}
	return found, err
}

func containsElement(array, part Value, step func() error) (bool, error) {
	for i := range array.Len() {
		if found, err := containsNested(array.getEntry(i), part, step); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// HasKey is the operator ?: whether key is one of an object's keys, an array's strings, or the string itself.
func (v Value) HasKey(key string) bool {
	switch v.GetKind() {
	case KindObject:
		return v.GetMember(key) != ""
	case KindArray:
		for element := range v.IterateElements() {
			if element.GetKind() == KindString && element.GetText() == key {
				return true
			}
		}
	}
	return v.GetKind() == KindString && v.GetText() == key
}
