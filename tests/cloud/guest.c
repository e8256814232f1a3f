// A guest that boots from its disk and needs no operating system: Linux takes over 5 minutes to
// start when it is emulated twice. It runs in real mode, and drives legacy virtio-blk devices.
//
// With WRITES_RECORDS, it writes and verifies a ring of records on its first disk. It reverses the
// number at the start of a second disk, and releases any device that is being detached.
#include <stdint.h>

enum { kBlockSize = 4096, kWordCount = kBlockSize / 4, kSectorsPerBlock = 8, kDigitCount = 32 };
enum { kFirstRecordBlock = 256, kRecordCount = 16 };
enum { kRead = 0, kWrite = 1 };
// The ports of the serial console, the PCI configuration, and QEMU's ACPI hotplug controller.
enum { kSerial = 0x3f8, kPciAddress = 0xcf8, kPciData = 0xcfc, kUnplug = 0xae04, kEject = 0xae08 };
// The registers of a legacy virtio device.
enum { kQueuePage = 8, kQueueSize = 12, kQueueNotify = 16, kStatus = 18, kCapacity = 20 };

struct Descriptor {
  uint64_t address;
  uint32_t length;
  uint16_t flags, next;
};

struct Disk {
  uint16_t port;
  volatile struct Descriptor* descriptors;
  volatile uint16_t *available, *used;
};

static volatile uint32_t* const block = (uint32_t*)0xe000;

// The boot sector loads the rest of the program behind itself.
asm(".section .boot, \"ax\"\n"
    "xor %eax, %eax; mov %ax, %ds; mov %ax, %es; mov %ax, %ss; mov $0x7c00, %esp\n"
    "mov $0x0220, %ax; mov $2, %cx; xor %dh, %dh; mov $0x7e00, %bx; int $0x13\n"
    "calll run_guest\n"
    ".org 510; .word 0xaa55\n"
    ".text");

#define WRITE_PORT(type, port, value) \
  asm volatile("out %0, %1" ::"a"((type)(value)), "d"((uint16_t)(port)) : "memory")
#define READ_PORT(type, port)                                        \
  ({                                                                 \
    type value;                                                      \
    asm volatile("in %1, %0" : "=a"(value) : "d"((uint16_t)(port))); \
    value;                                                           \
  })

static void wait_for_timer(void) { asm volatile("sti; hlt" ::: "memory"); }

static void print_character(char character) {
  while (!(READ_PORT(uint8_t, kSerial + 5) & 0x20)) {
  }
  WRITE_PORT(uint8_t, kSerial, character);
}

static void print_text(const char* text) {
  for (; *text; ++text) {
    print_character(*text);
  }
}

static void print_digits(uint32_t number) {
  if (number >= 10) {
    print_digits(number / 10);
  }
  print_character('0' + number % 10);
}

static void print_number(const char* label, uint32_t number) {
  print_text(label);
  print_digits(number);
  print_text(";\n");
}

static void fail(const char* label, uint32_t number) {
  print_text("FAILED: ");
  print_number(label, number);
  while (1) {
    wait_for_timer();
  }
}

static void select_pci_register(uint32_t slot, uint32_t offset) {
  WRITE_PORT(uint32_t, kPciAddress, 0x80000000 | slot << 11 | offset);
}

// Returns the first slot after `slot` that has a disk, or 0.
static uint32_t find_disk(uint32_t slot) {
  while (++slot < 32) {
    select_pci_register(slot, 0);
    if (READ_PORT(uint32_t, kPciData) == 0x10011af4) {
      return slot;
    }
  }
  return 0;
}

// The queue takes 12 KiB at `queue_address`.
static struct Disk open_disk(uint32_t slot, uint16_t port, uint32_t queue_address) {
  select_pci_register(slot, 0x10);
  WRITE_PORT(uint32_t, kPciData, port);
  select_pci_register(slot, 4);
  WRITE_PORT(uint16_t, kPciData, 0x405);  // Ports and DMA, but no interrupts.
  WRITE_PORT(uint8_t, port + kStatus, 0);
  for (uint32_t offset = 0; offset < 3 * kBlockSize; offset += 4) {
    *(volatile uint32_t*)(queue_address + offset) = 0;
  }
  const uint32_t available_address = queue_address + 16 * READ_PORT(uint16_t, port + kQueueSize);
  WRITE_PORT(uint32_t, port + kQueuePage, queue_address / kBlockSize);
  WRITE_PORT(uint8_t, port + kStatus, 7);
  return (struct Disk){port, (void*)queue_address, (void*)available_address,
                       (void*)((available_address / kBlockSize + 1) * kBlockSize)};
}

// Without a negotiated write cache, a completed write is durable. Every entry of the available ring
// names descriptor 0.
static void transfer_block(struct Disk* disk, uint32_t type, uint32_t block_index) {
  volatile uint32_t header[4] = {type, 0, block_index * kSectorsPerBlock, 0};
  volatile uint8_t status = 0xff;
  disk->descriptors[0] = (struct Descriptor){(uint32_t)header, sizeof header, 1, 1};
  disk->descriptors[1] = (struct Descriptor){(uint32_t)block, kBlockSize, type == kRead ? 3 : 1, 2};
  disk->descriptors[2] = (struct Descriptor){(uint32_t)&status, 1, 2, 0};
  ++disk->available[1];
  WRITE_PORT(uint16_t, disk->port + kQueueNotify, 0);
  while (disk->used[1] != disk->available[1]) {
    wait_for_timer();
  }
  if (status != 0) {
    fail("I/O error at block ", block_index);
  }
}

// Word I of record N is N * (I + 1), so record 0 is an unwritten block.
static void write_record(struct Disk* disk, uint32_t block_index, uint32_t number) {
  for (uint32_t index = 0; index < kWordCount; ++index) {
    block[index] = number * (index + 1);
  }
  transfer_block(disk, kWrite, block_index);
}

static uint32_t read_record(struct Disk* disk, uint32_t block_index) {
  transfer_block(disk, kRead, block_index);
  for (uint32_t index = 0; index < kWordCount; ++index) {
    if (block[index] != block[0] * (index + 1)) {
      fail("torn record at block ", block_index);
    }
  }
  return block[0];
}

static void verify_record(struct Disk* disk, uint32_t block_index, uint32_t expected_number) {
  if (read_record(disk, block_index) != expected_number) {
    fail("lost record ", expected_number);
  }
}

static uint32_t get_record_block(uint32_t number) {
  return kFirstRecordBlock + number % kRecordCount;
}

static uint32_t recover_last_number(struct Disk* disk) {
  uint32_t last_number = 0;
  for (uint32_t index = 0; index < kRecordCount; ++index) {
    const uint32_t number = read_record(disk, kFirstRecordBlock + index);
    last_number = number > last_number ? number : last_number;
  }
  print_number("recovered ", last_number);
  return last_number;
}

// Each record is verified before it is replaced.
static void append_record(struct Disk* disk, uint32_t number) {
  verify_record(disk, get_record_block(number), number > kRecordCount ? number - kRecordCount : 0);
  write_record(disk, get_record_block(number), number);
  print_number("committed ", number);
}

static void verify_last_block(struct Disk* disk, uint32_t block_count) {
  write_record(disk, block_count - 1, block_count);
  verify_record(disk, block_count - 1, block_count);
  print_number("block_count ", block_count);
}

static void reverse_number(uint32_t slot) {
  struct Disk disk = open_disk(slot, 0xe100, 0x4000);
  volatile char* const text = (char*)block;
  char digits[kDigitCount + 1] = {0};
  transfer_block(&disk, kRead, 0);
  if (text[0] < '1' || text[0] > '9') {
    return;
  }
  for (uint32_t index = 0; index < kDigitCount; ++index) {
    digits[index] = text[index];
  }
  for (uint32_t index = 0; index < kBlockSize; ++index) {
    text[index] = digits[kDigitCount - 1 - index % kDigitCount];
  }
  transfer_block(&disk, kWrite, 1);
  print_text("reversed ");
  print_text(digits);
  print_text(";\n");
}

// A migration skips zero pages, and would end before it can be cancelled. TCG does not enforce the
// segment limits of real mode.
static void touch_memory(void) {
  for (uint32_t address = 2 << 20; address < 34 << 20; address += kBlockSize) {
    *(volatile uint32_t*)address = address;
  }
}

void run_guest(void) {
  const uint32_t first_slot = find_disk(0);
  struct Disk disk = open_disk(first_slot, 0xe000, 0x1000);
  uint32_t number = 0, block_count = 0, second_slot = 0;
  if (WRITES_RECORDS) {
    touch_memory();
    number = recover_last_number(&disk);
  }
  while (1) {
    for (int tick = 0; tick < 9; ++tick) {
      wait_for_timer();
    }
    const uint32_t capacity = READ_PORT(uint32_t, disk.port + kCapacity) / kSectorsPerBlock;
    if (WRITES_RECORDS) {
      append_record(&disk, ++number);
      if (capacity != block_count) {
        verify_last_block(&disk, block_count = capacity);
      }
    }
    const uint32_t slot = find_disk(first_slot);
    if (slot != 0 && slot != second_slot) {
      reverse_number(slot);
    }
    second_slot = slot;
    const uint32_t unplugged_slots = READ_PORT(uint32_t, kUnplug);
    if (unplugged_slots != 0) {
      WRITE_PORT(uint32_t, kEject, unplugged_slots);
    }
  }
}
