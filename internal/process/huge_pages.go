package process

// static void touch_page(void *page) { *(volatile char *)page = 1; }
import "C"

import (
	"bytes"
	"os"
	"runtime"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/clock"
)

// A node that serves thousands of sessions misses the TLB on most objects, which is expensive in a virtual machine. So a busy
// node replaces its resident memory with huge pages, in the background. It does not allocate from huge pages, because the first
// write to one can stall a request for 25 ms. See journal/huge-pages.md.
const (
	smallPageSize, hugePageSize = 4 << 10, 2 << 20
	// A region is collapsed only if at most one of maxAbsentDivisor pages is absent, which bounds the growth of the resident size.
	maxAbsentDivisor = 16
	// A pass starts after a collapseInterval in which the node has used minCollapseLoad processors.
	collapseInterval, minCollapseLoad = 2 * time.Second, 0.4
	// Each step of a pass is followed by a pause of collapsePauseFactor times its duration.
	collapsePauseFactor = 9
	// Go's scavenger splits huge pages, so every region is collapsed again after recollapseInterval.
	recollapseInterval = 2 * time.Minute
)

// pageCollapser holds the addresses of the regions that it has collapsed.
type pageCollapser struct{ collapsed map[uintptr]bool }

// maintainHugePages runs for the rest of the process's life, unless the system has no huge pages.
func maintainHugePages() {
	if !canCollapsePages() {
		return
	}
	for {
		collapser := pageCollapser{collapsed: map[uintptr]bool{}}
		for range recollapseInterval / collapseInterval {
			start := readUsage()
			time.Sleep(collapseInterval + clock.GetAlignedDelay(start.elapsed, 2*sampleInterval))
			if readUsage().subtract(start).getLoad() >= minCollapseLoad {
				collapser.runPass()
			}
		}
	}
}

// canCollapsePages requires Linux 6.1 and pages of 4 KiB. MADV_COLLAPSE itself would ignore the operator's "never".
func canCollapsePages() bool {
	modes, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(modes, []byte("[never]")) && os.Getpagesize() == smallPageSize && adviseCollapse(0, 0)
}

func (c *pageCollapser) runPass() {
	startTime := clock.System.Now()
	for _, address := range listAnonymousRegions() {
		if !c.collapsed[address] && isResident(address) {
			collapseRegion(address)
			c.collapsed[address] = true
			time.Sleep(collapsePauseFactor * (clock.System.Now() - startTime))
			startTime = clock.System.Now()
		}
	}
}

// listAnonymousRegions returns the aligned regions of hugePageSize in the heaps of Go and C. Any may be unmapped at any time.
func listAnonymousRegions() (addresses []uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	// Without the list, the pages stay small.
	mappings, _ := self.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Inode == 0 && mapping.Perms.Write && mapping.Perms.Private {
			for address := alignToHugePage(mapping.StartAddr); address+hugePageSize <= mapping.EndAddr; address += hugePageSize {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

func alignToHugePage(address uintptr) uintptr {
	return (address + hugePageSize - 1) &^ (hugePageSize - 1)
}

func isResident(address uintptr) bool {
	var states [hugePageSize / smallPageSize]byte
	_, _, errorNumber := unix.Syscall(unix.SYS_MINCORE, address, hugePageSize, uintptr(unsafe.Pointer(&states)))
	return errorNumber == 0 && bytes.Count(states[:], []byte{0}) <= len(states)/maxAbsentDivisor
}

// collapseRegion keeps the region's content. After a failure its pages stay small.
func collapseRegion(address uintptr) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	prefaultFreeHugePage()
	adviseCollapse(address, hugePageSize)
}

func adviseCollapse(address, size uintptr) (hasSucceeded bool) {
	_, _, errorNumber := unix.Syscall(unix.SYS_MADVISE, address, size, unix.MADV_COLLAPSE)
	return errorNumber == 0
}

// prefaultFreeHugePage touches a new huge page and frees it, so that the kernel allocates it next. A collapse blocks the region's
// users while it copies, and a hypervisor takes milliseconds to provide a page that its guest has never touched.
func prefaultFreeHugePage() {
	mapping, err := unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	if unix.Madvise(mapping, unix.MADV_HUGEPAGE) == nil {
		// This byte is in an aligned huge page. A fault in Go code would hold a processor, and delay the garbage collector's pauses.
		C.touch_page(unsafe.Pointer(&mapping[hugePageSize]))
	}
	_ = unix.Munmap(mapping)
}
