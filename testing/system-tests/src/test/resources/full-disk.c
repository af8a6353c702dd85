/* Preloaded into a server by ShimmedServer. It makes the disk under $SHIM_DISK full, and has all connections come from $SHIM_SOURCE.
   A full disk refuses whatever would make a file longer. The file $SHIM_CONTROL is mapped as the struct below. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <ctype.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

/* While it is armed, the disk fills by itself at the first write to a kind of file that $SHIM_SPARED does not list, as "/a/b/".
   That kind is then the victim. If $SHIM_PARITY is 0 or 1, only kinds whose lengths have that parity count. */
static volatile struct { int64_t full, armed; char victim[240]; } *control;
static const char *disk;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
  int fd = open(getenv("SHIM_CONTROL"), O_RDWR);
  disk = getenv("SHIM_DISK");
  control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  close(fd);
}

/* Files whose names differ only in their digits are of one kind. */
static void fill_unless_spared(const char *name) {
  char kind[sizeof control->victim] = "/";
  size_t length = 1;
  for (; *name && length < sizeof kind - 2; name++)
    if (!isdigit(*name)) kind[length++] = *name;
  kind[length] = '/';
  int parity = atoi(getenv("SHIM_PARITY"));
  if (parity >= 0 && (int) (length - 1) % 2 != parity) return;
  pthread_mutex_lock(&lock);
  if (!control->full && !strstr(getenv("SHIM_SPARED"), kind)) {
    memcpy((char *) control->victim, kind + 1, length - 1);
    control->full = 1;
  }
  pthread_mutex_unlock(&lock);
}

/* An offset of -1 is the file's own position. */
static int lacks_room(int fd, off_t at, size_t length) {
  struct stat s;
  char link[40], path[4096] = "";
  if (!control || (!control->full && !control->armed) || fstat(fd, &s) || !S_ISREG(s.st_mode)) return 0;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, disk, strlen(disk))) return 0;
  if (at < 0) at = fcntl(fd, F_GETFL) & O_APPEND ? s.st_size : lseek(fd, 0, SEEK_CUR);
  if (at + (off_t) length <= s.st_size) return 0;
  if (control->armed) fill_unless_spared(strrchr(path, '/') + 1);
  if (control->full) errno = ENOSPC;
  return control->full;
}

ssize_t write(int fd, const void *b, size_t n) { return lacks_room(fd, -1, n) ? -1 : syscall(SYS_write, fd, b, n); }
ssize_t pwrite(int fd, const void *b, size_t n, off_t at) { return lacks_room(fd, at, n) ? -1 : syscall(SYS_pwrite64, fd, b, n, at); }
ssize_t pwrite64(int fd, const void *b, size_t n, off_t at) { return pwrite(fd, b, n, at); }

ssize_t writev(int fd, const struct iovec *parts, int count) {
  size_t n = 0;
  for (int i = 0; i < count; i++) n += parts[i].iov_len;
  return lacks_room(fd, -1, n) ? -1 : syscall(SYS_writev, fd, parts, count);
}

ssize_t copy_file_range(int in, off_t *from, int out, off_t *to, size_t n, unsigned flags) {
  return lacks_room(out, to ? *to : -1, n) ? -1 : syscall(SYS_copy_file_range, in, from, out, to, n, flags);
}

int connect(int fd, const struct sockaddr *to, socklen_t length) {
  struct sockaddr_in source = {.sin_family = AF_INET};
  if (to->sa_family == AF_INET && inet_pton(AF_INET, getenv("SHIM_SOURCE"), &source.sin_addr) == 1)
    bind(fd, (struct sockaddr *) &source, sizeof source);
  return syscall(SYS_connect, fd, to, length);
}
