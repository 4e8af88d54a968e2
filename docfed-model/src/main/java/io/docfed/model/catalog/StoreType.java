package io.docfed.model.catalog;

/**
 * Declares the properties of one type of store. Found by {@link java.util.ServiceLoader}, apart
 * from the store's provider, because the configuration and the planner need them without opening a
 * store. A type without this service has {@link StoreProperties#EXTERNAL}.
 */
public interface StoreType {
  /** Returns the name that {@code store.type} selects. */
  String getName();

  StoreProperties getProperties();
}
