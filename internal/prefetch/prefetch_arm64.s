#include "textflag.h"

// func loadRegions(regions []region)
TEXT ·loadRegions(SB), NOSPLIT, $0-24
	MOVD regions_base+0(FP), R0
	MOVD regions_len+8(FP), R1

nextRegion:
	SUBS   $1, R1
	BLT    done
	MOVD.P 8(R0), R2
	AND    $63, R2, R3

nextLine:
	PRFM (R2), PLDL1KEEP
	ADD  $64, R2
	SUBS $1, R3
	BGT  nextLine
	B    nextRegion

done:
	RET
