package parse

/*
#include <malloc.h>

// Once glibc has freed a block of up to 32 MiB, it keeps such blocks in each thread's arena, where no budget
// counts them. The parser takes several of a text's size. With fixed thresholds they go back to the kernel.
__attribute__((constructor)) static void shoal_return_large_blocks(void) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
	mallopt(M_TRIM_THRESHOLD, 2 << 20);
#endif
}
*/
import "C"
