#pragma once

#include <algorithm>
#include <boost/iterator/iterator_facade.hpp>
#include <memory>
#include <utility>
#include <vector>

#include "base/assert.h"

namespace caldera {

// An ordered table whose copies share their pages and values until one copy modifies them. Copying
// costs one pointer for each page.
//
// insert() and erase() invalidate iterators. A pointer to a value is valid until its key is erased
// or accessed for modification.
template <typename Key, typename Value>
class CopyOnWriteTable {
 public:
  using Element = std::pair<Key, std::shared_ptr<const Value>>;

  class Iterator
      : public boost::iterator_facade<Iterator, const Element, boost::forward_traversal_tag> {
   public:
    Iterator() = default;

   private:
    friend class CopyOnWriteTable;
    friend class boost::iterator_core_access;

    Iterator(const CopyOnWriteTable* table, size_t page_index, size_t element_index)
        : table_(table), page_index_(page_index), element_index_(element_index) {}

    const Element& dereference() const { return (*table_->pages_[page_index_])[element_index_]; }

    bool equal(const Iterator& other) const {
      return page_index_ == other.page_index_ && element_index_ == other.element_index_;
    }

    void increment() {
      if (++element_index_ == table_->pages_[page_index_]->size()) {
        ++page_index_;
        element_index_ = 0;
      }
    }

    const CopyOnWriteTable* table_ = nullptr;
    size_t page_index_ = 0;
    size_t element_index_ = 0;
  };

  Iterator begin() const { return {this, 0, 0}; }
  Iterator end() const { return {this, pages_.size(), 0}; }

  Iterator lower_bound(const Key& key) const {
    const size_t page_index = find_page_index(key);
    if (page_index == pages_.size()) {
      return end();
    }
    const Page& page = *pages_[page_index];
    const size_t element_index =
        std::ranges::lower_bound(page, key, {}, &Element::first) - page.begin();
    return {this, page_index, element_index};
  }

  Iterator upper_bound(const Key& key) const {
    const Iterator position = lower_bound(key);
    return has_key(position, key) ? std::next(position) : position;
  }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool contains(const Key& key) const { return has_key(lower_bound(key), key); }

  const Value* find(const Key& key) const {
    const Iterator position = lower_bound(key);
    return has_key(position, key) ? position->second.get() : nullptr;
  }

  Value* find_mutable(const Key& key) {
    const Iterator position = lower_bound(key);
    if (!has_key(position, key)) {
      return nullptr;
    }
    return &make_unshared(
        make_unshared(pages_[position.page_index_])[position.element_index_].second);
  }

  // Both require that `key` is present.
  const Value& get(const Key& key) const {
    const Value* const value = find(key);
    CALDERA_ASSERT(value != nullptr);
    return *value;
  }
  Value& get_mutable(const Key& key) {
    Value* const value = find_mutable(key);
    CALDERA_ASSERT(value != nullptr);
    return *value;
  }

  // Replaces any previous value of `key`.
  Value& insert(const Key& key, Value value) {
    erase(key);
    if (pages_.empty()) {
      insert_page(0, key, {});
    }
    const size_t page_index = std::min(find_page_index(key), pages_.size() - 1);
    Page& page = make_unshared(pages_[page_index]);
    const auto pointer = std::make_shared<Value>(std::move(value));
    page.emplace(std::ranges::lower_bound(page, key, {}, &Element::first), key, pointer);
    last_keys_[page_index] = page.back().first;
    ++size_;
    if (page.size() > kMaxPageSize) {
      const auto middle = page.begin() + kMaxPageSize / 2;
      insert_page(page_index, std::prev(middle)->first, Page(page.begin(), middle));
      page.erase(page.begin(), middle);
    }
    return *pointer;
  }

  void erase(const Key& key) {
    const Iterator position = lower_bound(key);
    if (!has_key(position, key)) {
      return;
    }
    Page& page = make_unshared(pages_[position.page_index_]);
    page.erase(page.begin() + position.element_index_);
    --size_;
    if (page.empty()) {
      pages_.erase(pages_.begin() + position.page_index_);
      last_keys_.erase(last_keys_.begin() + position.page_index_);
    } else {
      last_keys_[position.page_index_] = page.back().first;
    }
  }

 private:
  using Page = std::vector<Element>;  // Sorted, and never empty.

  static constexpr size_t kMaxPageSize = 128;

  template <typename T>
  static T& make_unshared(std::shared_ptr<const T>& pointer) {
    if (pointer.use_count() > 1) {
      pointer = std::make_shared<T>(*pointer);
    }
    // The object was created non-const, and no other table shares it.
    return const_cast<T&>(*pointer);
  }

  size_t find_page_index(const Key& key) const {
    return std::ranges::lower_bound(last_keys_, key) - last_keys_.begin();
  }

  bool has_key(const Iterator& position, const Key& key) const {
    return position != end() && position->first == key;
  }

  void insert_page(size_t page_index, const Key& last_key, Page page) {
    last_keys_.insert(last_keys_.begin() + page_index, last_key);
    pages_.insert(pages_.begin() + page_index, std::make_shared<Page>(std::move(page)));
  }

  std::vector<std::shared_ptr<const Page>> pages_;
  std::vector<Key> last_keys_;  // Of each page.
  size_t size_ = 0;
};

}  // namespace caldera
