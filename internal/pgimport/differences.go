package pgimport

import (
	"fmt"
	"slices"
	"strings"
)

// A Kind groups the differences that an operator allows together.
type Kind string

// The kinds of differences.
const (
	KindCollation      Kind = "collation"
	KindLetterCase     Kind = "letter-case"
	KindEncoding       Kind = "encoding"
	KindRoles          Kind = "roles"
	KindSettings       Kind = "settings"
	KindPolicies       Kind = "policies"
	KindReplication    Kind = "replication"
	KindFunctions      Kind = "functions"
	KindComputedValues Kind = "computed-values"
	KindOpenSessions   Kind = "open-sessions"
	KindChangedSource  Kind = "changed-source"
	// AllKinds stands for every kind in Options.AllowedKinds.
	AllKinds Kind = "all"
)

// Kinds lists the values of Options.AllowedKinds.
var Kinds = []Kind{
	KindCollation, KindLetterCase, KindEncoding, KindRoles, KindSettings, KindPolicies, KindReplication, KindFunctions, KindComputedValues,
	KindOpenSessions, KindChangedSource, AllKinds,
}

// A Difference is a way in which a copy would behave unlike its source.
type Difference struct {
	Kind    Kind   `json:"kind"`
	Message string `json:"message"`
}

type differenceList []Difference

func (l *differenceList) add(kind Kind, format string, arguments ...any) {
	*l = append(*l, Difference{kind, fmt.Sprintf(format, arguments...)})
}

// A RefusalError lists the kinds of a database's differences that are not allowed.
type RefusalError struct{ Kinds []string }

func (e *RefusalError) Error() string {
	message := "refused because of its differences; --allow=" + strings.Join(e.Kinds, ",") + " accepts them"
	if slices.Contains(e.Kinds, string(KindOpenSessions)) || slices.Contains(e.Kinds, string(KindChangedSource)) {
		message += ", but can lose writes, which --freeze-source prevents"
	}
	return message
}

// checkDifferences returns a RefusalError unless all differences are allowed.
func (o *Options) checkDifferences(differences []Difference) error {
	var refused []string
	for _, difference := range differences {
		if !o.isAllowed(difference.Kind) && !slices.Contains(refused, string(difference.Kind)) {
			refused = append(refused, string(difference.Kind))
		}
	}
	if refused == nil {
		return nil
	}
	return &RefusalError{refused}
}

// isAllowed does not let AllKinds cover the kinds that lose writes.
func (o *Options) isAllowed(kind Kind) bool {
	return slices.Contains(o.AllowedKinds, kind) || slices.Contains(o.AllowedKinds, AllKinds) && kind != KindOpenSessions && kind != KindChangedSource
}
