#include "textflag.h"

// func loadRegions(regions []region)
TEXT ·loadRegions(SB), NOSPLIT, $0-24
	MOVQ regions_base+0(FP), SI
	MOVQ regions_len+8(FP), DX

nextRegion:
	DECQ DX
	JLT  done
	MOVQ (SI), AX
	ADDQ $8, SI
	MOVQ AX, CX
	ANDQ $63, CX

nextLine:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	DECQ CX
	JGT  nextLine
	JMP  nextRegion

done:
	RET
