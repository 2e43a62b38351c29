package builtins

import "github.com/baltra/baltradb/internal/sql/types"

// The declarations of this file are the package's contract. Their implementations replace them.

// LookupFunctions returns the built-in overloads with the given name. The slice is read-only and has no spare
// capacity, so a caller may append further candidates.
func LookupFunctions(name string) []*Function { panic("pending") }

// ListFunctions returns every built-in function, in OID order. The slice is read-only.
func ListFunctions() []*Function { panic("pending") }

// LookupExtensionFunctions returns the functions that CREATE EXTENSION adds, or false for an unknown extension.
func LookupExtensionFunctions(extension string) ([]*Function, bool) { panic("pending") }

// ResolveFunction chooses among candidates, of which the earlier hides a later one with the same parameters.
// count(*) is a call without arguments.
func ResolveFunction(site CallSite, candidates []*Function) (*Call, error) { panic("pending") }

// ResolveOperator chooses a built-in operator. left is nil for a prefix operator. LIKE is ~~, ILIKE is ~~*.
func ResolveOperator(name string, left, right *types.Type) (*Call, error) { panic("pending") }

// FindCast returns the conversion to target, including target's modifier, or false if the context allows none.
// The source types.Unknown converts a text Datum through target's input function in every context.
func FindCast(source, target *types.Type, context CastContext) (Cast, bool) { panic("pending") }

// ResolveCommonType returns the type of a construct such as "CASE", "UNION" or "COALESCE" over the inputs. It is
// text if all are unknown, and it has a modifier only if all have the same one.
func ResolveCommonType(construct string, inputs []*types.Type) (*types.Type, error) { panic("pending") }

// ExtractLikePrefix returns the literal text that starts every match of a LIKE pattern.
func ExtractLikePrefix(pattern string) string { panic("pending") }
