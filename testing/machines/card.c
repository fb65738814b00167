// Stands in for libibverbs and a card, so that hop.py can time what is left to the agent. It checks no key.
// A READ is made by a process of its own, on any core, whose time is not the agent's. To register only walks the pages.

#define _GNU_SOURCE
#include <infiniband/verbs.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#undef ibv_reg_mr
#undef ibv_query_port
#undef ibv_get_device_list

struct queue {
    struct ibv_cq cq;
    _Atomic long done, failed;
};

struct pair {
    struct ibv_qp qp;
    int requests[2];
    pid_t card, peer;
    _Alignas(16) char stack[1 << 16];
};

// It shares its maker's thread-local storage, so it makes only bare system calls.
static int run_card(void *argument) {
    struct pair *pair = argument;
    struct queue *queue = (struct queue *)pair->qp.send_cq;
    struct iovec ends[2];
    long one = 1, all_cores[16];
    memset(all_cores, -1, sizeof all_cores);
    syscall(SYS_sched_setaffinity, 0, sizeof all_cores, all_cores);
    syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    while (syscall(SYS_read, pair->requests[0], ends, sizeof ends) == sizeof ends) {
        queue->failed |= syscall(SYS_process_vm_readv, pair->peer, ends, 1L, ends + 1, 1L, 0L) != (long)ends->iov_len;
        queue->done++;
        syscall(SYS_write, queue->cq.channel->fd, &one, sizeof one);
    }
    return 0;
}

static int post_send(struct ibv_qp *qp, struct ibv_send_wr *request, struct ibv_send_wr **bad) {
    struct pair *pair = (struct pair *)qp;
    size_t len = request->sg_list->length;
    struct iovec ends[2] = {{(void *)request->sg_list->addr, len}, {(void *)request->wr.rdma.remote_addr, len}};
    if (!pair->card) pair->card = clone(run_card, pair->stack + sizeof pair->stack, CLONE_VM | CLONE_FILES, pair);
    return write(pair->requests[1], ends, sizeof ends) != sizeof ends;
}

static int poll_cq(struct ibv_cq *cq, int most, struct ibv_wc *wc) {
    struct queue *queue = (struct queue *)cq;
    if (!queue->done) return 0;
    queue->done--;
    wc->status = queue->failed;
    return 1;
}

static int notify(struct ibv_cq *cq, int solicited) { return 0; }

static struct ibv_device device, *devices[] = {&device};
static struct ibv_context context = {.ops = {.post_send = post_send, .poll_cq = poll_cq, .req_notify_cq = notify}};

struct ibv_device **ibv_get_device_list(int *count) { return *count = 1, devices; }
void ibv_free_device_list(struct ibv_device **list) {}
const char *ibv_get_device_name(struct ibv_device *device) { return "stand-in"; }
struct ibv_context *ibv_open_device(struct ibv_device *device) { return &context; }
int ibv_close_device(struct ibv_context *context) { return 0; }
struct ibv_pd *ibv_alloc_pd(struct ibv_context *context) { return calloc(1, sizeof(struct ibv_pd)); }
int ibv_dealloc_pd(struct ibv_pd *pd) { return free(pd), 0; }
int ibv_dereg_mr(struct ibv_mr *mr) { return free(mr), 0; }
int ibv_destroy_comp_channel(struct ibv_comp_channel *channel) { return close(channel->fd), free(channel), 0; }
int ibv_destroy_cq(struct ibv_cq *cq) { return free(cq), 0; }
void ibv_ack_cq_events(struct ibv_cq *cq, unsigned count) {}
const char *ibv_wc_status_str(enum ibv_wc_status status) { return "the peer's memory cannot be read"; }

int ibv_query_port(struct ibv_context *context, uint8_t port, struct _compat_ibv_port_attr *attributes) {
    return ((struct ibv_port_attr *)attributes)->state = IBV_PORT_ACTIVE, 0;
}

// A process's id is its address.
ssize_t _ibv_query_gid_table(struct ibv_context *context, struct ibv_gid_entry *table, size_t room, uint32_t flags, size_t size) {
    return table->gid.global.interface_id = getpid(), 1;
}

struct ibv_mr *ibv_reg_mr(struct ibv_pd *pd, void *start, size_t len, int access) {
    size_t lead = (size_t)start % getpagesize();
    if (madvise(start - lead, len + lead, access & IBV_ACCESS_LOCAL_WRITE ? MADV_POPULATE_WRITE : MADV_POPULATE_READ)) return NULL;
    struct ibv_mr *mr = calloc(1, sizeof *mr);
    return mr->addr = start, mr->length = len, mr;
}

struct ibv_comp_channel *ibv_create_comp_channel(struct ibv_context *context) {
    struct ibv_comp_channel *channel = calloc(1, sizeof *channel);
    return channel->fd = eventfd(0, EFD_CLOEXEC), channel;
}

struct ibv_cq *ibv_create_cq(struct ibv_context *context, int size, void *own, struct ibv_comp_channel *channel, int vector) {
    struct queue *queue = calloc(1, sizeof *queue);
    return queue->cq.channel = channel, &queue->cq;
}

int ibv_get_cq_event(struct ibv_comp_channel *channel, struct ibv_cq **cq, void **own) {
    return eventfd_read(channel->fd, &(eventfd_t){0});
}

struct ibv_qp *ibv_create_qp(struct ibv_pd *pd, struct ibv_qp_init_attr *shape) {
    struct pair *pair = calloc(1, sizeof *pair);
    pair->qp.send_cq = shape->send_cq;
    return pipe(pair->requests) ? NULL : &pair->qp;
}

int ibv_modify_qp(struct ibv_qp *qp, struct ibv_qp_attr *attributes, int mask) {
    return ((struct pair *)qp)->peer = attributes->ah_attr.grh.dgid.global.interface_id, 0;
}

int ibv_destroy_qp(struct ibv_qp *qp) {
    struct pair *pair = (struct pair *)qp;
    if (pair->card > 0) kill(pair->card, SIGKILL), waitpid(pair->card, NULL, __WALL);
    return close(pair->requests[0]), close(pair->requests[1]), free(pair), 0;
}
