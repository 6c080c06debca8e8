// Times a sequential read of 16 MiB against reads of a random half of its pieces, for several piece sizes.
#include <fcntl.h>
#include <immintrin.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

enum { LINE = 64, PLANES = 128, SELECTED = 64, REGION = 16 << 20, REGIONS = 6, ROUNDS = 300, SIZES = 7 };

static double get_microseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static __m512i read_all(const char *region, __m512i sum) {
    for (long offset = 0; offset < REGION; offset += LINE) {
        _mm_prefetch(region + offset + 96 * LINE, _MM_HINT_T0);
        sum = _mm512_xor_si512(sum, _mm512_load_si512(region + offset));
    }
    return sum;
}

static __m512i read_pieces(const char *region, const int *planes, long lines, __m512i sum) {
    long group_bytes = PLANES * LINE * lines;
    int distance = lines <= 2 ? SELECTED : 128 / lines;
    for (long group = 0; group < REGION; group += group_bytes) {
        for (int index = 0; index < SELECTED; index++) {
            int later = index + distance;
            const char *next = region + group + later / SELECTED * group_bytes + planes[later % SELECTED] * LINE * lines;
            const char *piece = region + group + planes[index] * LINE * lines;
            for (long line = 0; line < lines; line++) {
                _mm_prefetch(next + line * LINE, _MM_HINT_T0);
                sum = _mm512_xor_si512(sum, _mm512_load_si512(piece + line * LINE));
            }
        }
    }
    return sum;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 2) return fprintf(stderr, "usage: read_planes FILE_OF_96_MIB\n"), 2;
    const char *file = mmap(0, REGIONS * REGION, PROT_READ, MAP_SHARED, open(arguments[1], O_RDONLY), 0);
    if (file == MAP_FAILED) return perror(arguments[1]), 1;
    const int piece_lines[SIZES] = {0, 1, 2, 4, 8, 16, 64};
    double times[SIZES] = {0};
    __m512i sum = _mm512_setzero_si512();
    for (int pass = 0; pass < (ROUNDS + 1) * SIZES; pass++) {
        const char *region = file + pass % REGIONS * REGION;
        int planes[SELECTED], count = 0, lines = piece_lines[pass % SIZES];
        for (int plane = 0; plane < PLANES; plane++) {
            if (rand() % (PLANES - plane) < SELECTED - count) planes[count++] = plane;
        }
        double start = get_microseconds();
        sum = lines == 0 ? read_all(region, sum) : read_pieces(region, planes, lines, sum);
        if (pass >= SIZES) times[pass % SIZES] += get_microseconds() - start;
    }
    for (int size = 0; size < SIZES; size++) printf("%d B: %.0f us\n", piece_lines[size] * LINE, times[size] / ROUNDS);
    printf("checksum %d\n", _mm512_reduce_add_epi32(sum));
}
