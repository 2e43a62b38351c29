package builtins

import (
	"net/netip"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerNetworks(r *registry) {
	r.add("host(inet) text", pure1(func(prefix netip.Prefix) string { return prefix.Addr().String() }))
	r.add("abbrev(inet) text", pure1(func(value datum) string { return types.Inet.FormatText(nil, value) }))
	r.add("masklen(inet) int4", pure1(netip.Prefix.Bits))
	r.add("network(inet) cidr", pure1(netip.Prefix.Masked))
	r.add("family(inet) int4", pure1(func(prefix netip.Prefix) int {
		if prefix.Addr().Is4() {
			return 4
		}
		return 6
	}))
	r.add("set_masklen(inet, int4) inet", fallible2(setPrefixLength))
	r.add("set_masklen(cidr, int4) cidr", fallible2(func(prefix netip.Prefix, length int) (netip.Prefix, error) {
		prefix, err := setPrefixLength(prefix, length)
		return prefix.Masked(), err
	}))
	r.add("&&(inet, inet) bool", pure2(netip.Prefix.Overlaps))
	for suffix, minDifference := range map[string]int{"=": 0, "": 1} {
		contains := pure2(func(outer, inner netip.Prefix) bool {
			return inner.Bits()-outer.Bits() >= minDifference && outer.Contains(inner.Addr())
		})
		r.add(">>"+suffix+"(inet, inet) bool", contains)
		r.add("<<"+suffix+"(inet, inet) bool", swapArguments(contains))
	}
}

func setPrefixLength(prefix netip.Prefix, length int) (netip.Prefix, error) {
	if length == -1 {
		length = prefix.Addr().BitLen()
	}
	if updated := netip.PrefixFrom(prefix.Addr(), length); updated.IsValid() {
		return updated, nil
	}
	return prefix, sqlstate.Errorf(sqlstate.InvalidParameterValue, "invalid mask length: %d", length)
}
