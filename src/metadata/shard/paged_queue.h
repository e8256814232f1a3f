#pragma once

#include <algorithm>
#include <boost/iterator/iterator_facade.hpp>
#include <memory>
#include <utility>
#include <vector>

#include "base/assert.h"

namespace caldera {

// A FIFO queue with random access, whose full pages are immutable and shared between copies. No
// operation copies more than one page of elements, so a long tail does not stall the event loop
// when it grows, is destaged, or is captured for a checkpoint.
template <typename T, size_t kPageCapacity = 256>
class PagedQueue {
 public:
  class Iterator
      : public boost::iterator_facade<Iterator, const T, boost::random_access_traversal_tag> {
   public:
    Iterator() = default;
    Iterator(const PagedQueue* queue, size_t index) : queue_(queue), index_(index) {}

   private:
    friend class boost::iterator_core_access;

    const T& dereference() const { return (*queue_)[index_]; }
    bool equal(const Iterator& other) const { return index_ == other.index_; }
    void increment() { ++index_; }
    void decrement() { --index_; }
    void advance(ptrdiff_t count) { index_ += count; }
    ptrdiff_t distance_to(const Iterator& other) const { return other.index_ - index_; }

    const PagedQueue* queue_ = nullptr;
    size_t index_ = 0;
  };

  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }
  bool empty() const { return size() == 0; }

  size_t size() const {
    return full_pages_.size() * kPageCapacity + last_page_.size() - erased_count_;
  }

  const T& operator[](size_t index) const {
    index += erased_count_;
    const size_t page_index = index / kPageCapacity;
    const Page& page = page_index < full_pages_.size() ? *full_pages_[page_index] : last_page_;
    return page[index % kPageCapacity];
  }

  void push_back(const T& element) {
    if (last_page_.size() == kPageCapacity) {
      full_pages_.push_back(std::make_shared<Page>(std::exchange(last_page_, {})));
      last_page_.reserve(kPageCapacity);
    }
    last_page_.push_back(element);
  }

  // Removes the first `count` elements. An empty queue holds no memory.
  void erase_prefix(size_t count) {
    CALDERA_ASSERT(count <= size());
    const size_t remaining_count = size() - count;
    if (remaining_count <= last_page_.size()) {
      Page remaining(last_page_.end() - remaining_count, last_page_.end());
      *this = PagedQueue();
      last_page_ = std::move(remaining);
      return;
    }
    erased_count_ += count;
    full_pages_.erase(full_pages_.begin(), full_pages_.begin() + erased_count_ / kPageCapacity);
    erased_count_ %= kPageCapacity;
  }

  bool operator==(const PagedQueue& other) const {
    return std::equal(begin(), end(), other.begin(), other.end());
  }

 private:
  using Page = std::vector<T>;

  Page last_page_;
  std::vector<std::shared_ptr<const Page>> full_pages_;
  size_t erased_count_ = 0;  // Of the elements of the first full page.
};

}  // namespace caldera
